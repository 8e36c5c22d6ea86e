# DDL during the creation of the log's slot can lose a column's values under a match

Found by the tester of `ddl-during-slot-creation-stops-log.md`, a model, on PostgreSQL 15 and 18. Open.

**How it showed.** DDL that rewrites nothing committed while the new slot waited for its first transactions, and a write of that table overlapped the moment at which
the slot became consistent. After `DROP amount, ADD amount`, a later row had its value on the primary and NULL on every replica. The verdict was `match`,
because the primary's digests come from the same log, and a cutover committed. A scrub blamed the primary. After `ADD COLUMN` or `RENAME COLUMN`, apply stopped.

**Cause, inferred.** The server decodes the overlapping write with the earlier catalog, raises no error, and keeps that definition of the table.

**Failed attempt.** The log store advanced its new slot past the overlapping transactions, and waited for the open ones again. The first script then passed in two
runs of two, but the second in only one of two. The server probably also keeps the earlier catalog snapshot for later transactions. The change was not kept.

**Not tried.** Committing a catalog change of lagproof's own before that advance, which should make the server build a new snapshot. The slots of the digest
indexes are created in the same way, and were not tested.

**Tests.** `replay/column_replaced_during_slot_creation_is_lost_at_match` and `replay/column_added_during_slot_creation_stops_apply` in `test/knownbugs`.
