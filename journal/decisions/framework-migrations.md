# Schema migrations as frameworks send them

About 150 statements in the forms of Rails, Django, Prisma and pg_partman (written from their known output; the tools were not run)
went through the gateway during the initial copy, while streaming, after a cutover from 15 to 18, and after a rollback.
Sorted `pg_dump` output was the oracle. No case gave a false match or lost a row on the primary.

| Case | Symptom | Decision |
|---|---|---|
| A `regproc` value of an overloaded function, or a `regclass` value of a temporary table | Every replica stopped, and no correction could remove the value from the log. | Quarantine the row. Such an error has no position, unlike one about a missing table, which must still stop the replica. `regrole` is still retried, because roles arrive outside the log. |
| Hash partitions on an array, composite or range of an enum, or on `regclass` | Not refused. | Follow the key's type to its parts. The catalog has no type for an expression, so its parse tree is searched. |
| `USING pg_temp.f(x)` | Failed on the replicas, where a retry cannot succeed. | Refuse it. A temporary function must be qualified, so the text shows it. |
| `USING f(x)`, where `f` reads a temporary table | Failed on the replicas, although the rows were resent. | Empty the table before the replay. A referenced table is emptied afterwards, because the statement can validate the foreign key. |
| `ALTER SEQUENCE ... MINVALUE 100` | Failed on the replicas, whose sequence was still at 1. | Append `RESTART` with the primary's value. An identity column's `SET MINVALUE` still fails and blocks cutover. |
| `DROP INDEX` of the invalid index of a failed concurrent build, with `search_path = tenant, public` | The replicas dropped the index of that name in `public`. | Replay the qualified names of the dropped indexes. |
| `TRUNCATE` of a table whose index calls a SQL function with unqualified names | The index rebuild failed under the applier's `search_path`. Emptying a table before a replay exposed it. | Truncate under the table's `search_path`. |
| A rewrite with `txid_current()` or `session_user` | A mismatch. | Resend the rows, also for `age()`. |
| `DROP NOT NULL` on a column of an index that lagproof made the replica identity | PostgreSQL refuses it. | Left. `ddl_command_start` does not name the table, and a guess from the text would lock or change the wrong one. |
| `REINDEX` after a failed `CREATE INDEX CONCURRENTLY` | The replicas lack the index, which blocks cutover by name. | Left. Neither statement reaches an event trigger before version 17. |
| `CLUSTER ... USING` | Only the primary remembers the index. | Left. It fires no event trigger and changes no row. |
