# A direct client can write while a dump of the primary is being restored

Open; found by the tester of the operator's tools, a model. Between the rows and the triggers of a restore, a direct insert is
acknowledged, can repeat an ID, and does not reach a replica through the log.

**Cause.** `pg_dump` puts triggers, rules, policies and event triggers in section post-data. A node is not on the client's path, and
would act only after it noticed the restore. A `CHECK` constraint is restored early, but needs a scan of every table at `start`, and
sees no `DELETE` or `TRUNCATE`.

## The attempt: code that runs in section pre-data

PostgreSQL checks a domain's constraint when it parses an array literal of that domain, and `pg_dump` restores the default of a
view's column after all tables. The prototype gave a view in schema `lagproof` such a default. The constraint's function then added a
trigger to every table, which refused each session that had `check_function_bodies` on, unlike a restore. On PostgreSQL 15:

| Step | Result |
|---|---|
| An insert between sections data and post-data | Refused |
| An insert after `CREATE TABLE` and before the default | Acknowledged |
| The restore completes | The extra triggers remain |
| That database is dumped and restored | The restore fails, because they already exist |

An event trigger that the same function creates could close the gap and remove the triggers, but only for a superuser. Every restore of
a backup, and `pg_upgrade`, would then run DDL from inside a type's input function, and a fault there makes the backup unusable when it
is needed. It would also do nothing for an existing dump. The prototype was dropped.

## What becomes of the row

Each of these was run with the nodes up. None ends in a match without the row being kept somewhere.

| Situation | Result |
|---|---|
| The log has no write after the dump (restored with `--clean`) | The primary reopens, and the resync copies the row to the replicas. |
| The log has later writes (a new server, or `--clean` on PostgreSQL 15 and 18) | The primary stays fenced with the row, and `verify` gives no match. |
| The operator then accepts the loss | The primary keeps the row, and the conflicting ID is a mismatch. |
| The operator promotes a replica instead | The row is in the old primary's quarantine, and `lost-changes` says to look there. |

**Test.** `restore/direct_write_during_dump_restore_is_lost` in `test/knownbugs`, expected to fail.
