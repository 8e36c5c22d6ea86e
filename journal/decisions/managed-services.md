# Managed services without access to one

**Problem.** The only test of a restricted role had no event triggers, and both Amazon RDS and Cloud SQL permit them. So the path that
users would meet, capture by functions whose owner is no superuser, had never run.

| Imitation | Verdict |
|---|---|
| Grants alone | Cannot permit an event trigger, or refuse one form of a setting. |
| A superuser that is demoted after `start` | Tests neither the restore nor `check`. |
| A proxy that refuses statements by pattern | Does not see inside functions. |
| **A small library with a `ProcessUtility` hook** | Chosen: `test/managed`. |

We read the providers' pages on their administrator roles. They do not say in which forms `session_replication_role` may be set, and one
report (pgdogdev/pgdog#1590) has a service that accepts only `SET`. We found no statement on event triggers for Azure, and only a report
(dimitri/pgcopydb#1039) that it refuses `TIMELINE_HISTORY`. The profiles take the strict reading of each.

| Risk | Result |
|---|---|
| `SET session_replication_role` on a function, and `set_config` | Six functions and four calls used them. All now run a `SET LOCAL`. |
| `TIMELINE_HISTORY` | By the code, a promoted primary would never have been confirmed. Its slot is now the proof. |
| `FOR TABLES IN SCHEMA` | The main job does not use it. Replacing a consumer's publication `FOR ALL TABLES` does. |

## DDL without event triggers

| Option | Verdict |
|---|---|
| Send generated DDL through the log | An applier that has stopped at a new column never reaches it. |
| Split pg_dump's script at its comments | A function body can forge such a comment, and the fragment would run as lagproof's role. |
| **Compare the entries of two archives, and run the missing ones directly** | Chosen. Only the rows of a new table go through the log. |

Three guesses were wrong:

- "A replica that has not advanced for 3 s waits for the column." The applier rolled back its open batch when it met the column, so the
  added column then stranded it on the earlier rows. It now commits those first, and reports the column by name.
- Publishing the new tables on each replica directly gave one mismatch verdict, probably between replicas that had done so at different
  positions. The log's marker now publishes them.
- `ALTER PUBLICATION` with a lock timeout of 50 ms starved for a minute behind the gateways' leases.
