# A member of `pg_write_all_data` could open the fence

Found by the cutover tester, a model.

**Symptom.** Such a role called `setval('lagproof.accepted_epoch', 1)` on the old primary, which then acknowledged writes.

**Cause.** The trigger trusted that sequence alone, and the predefined role may change every sequence and table.

| Option | Assessment |
|---|---|
| `check` refuses the membership | It is an ordinary way to grant an application its privileges. |
| Narrow the sequence's range on a replica | Widening it needs a lock that any reader of `pg_sequences` holds. |
| The trigger reads the row too | A table scan in every write statement, and an old snapshot has an old row. |
| Row security on lagproof's tables | `pg_dump` then fails for a member of `pg_read_all_data`. |
| **Keep the mode in a function's definition, and guard the tables with a trigger** | Chosen. |

**Fix.** `set_fence` redefines `lagproof.get_fence_mode()`, which only its owner can do, and the trigger admits a client only if that returns
`open`. A statement trigger refuses writes to lagproof's tables by other roles.

**Cost.** One `CREATE FUNCTION` at each change of mode, after which each session plans the trigger's expression again. By changing
lagproof's sequences, such a role can still make an open primary refuse writes, or undo a revocation in the moment before the copy becomes a replica.

**Test.** `TestWriteAllDataCannotOpenTheFence`.
