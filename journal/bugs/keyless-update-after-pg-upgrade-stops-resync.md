# An update just after `pg_upgrade` stops the resync

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** Just after an upgrade of the primary, the application updated a table without a key and altered another. The old row became a
  `missing` mismatch of the primary, and the resync waited for an operator.
- **Cause.** If the primary has any statement in its history, a replica resumes at a new barrier instead of the start of the new generation. An update
  before that barrier becomes part of its gap, for which the WAL is incomplete after an upgrade.
- **Failed attempt.** A replica resumed at the start of a new generation if it had every earlier statement and no later one. That ended this bug, but
  caused [one with a more common trigger](key-widening-after-gap-stops-resync.md), so it was undone with its test.
- **Open.** `keyless_update_after_pg_upgrade_stops_resync.sh` shows it. It stops the replica's database, so that the update always precedes the barrier.
