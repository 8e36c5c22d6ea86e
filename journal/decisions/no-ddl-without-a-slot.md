# No DDL commits without a valid slot

## Problem

Three tier 1 bugs needed DDL while the log had no slot. One lost a column's values under `match`, because PostgreSQL decoded later rows
with the former definition. Two let damage of the primary reach the replicas after a volatile default.

## Decision

`internal/schema/ddl/sql/slot_gate.sql` checks the slot three times.

| Check | Purpose |
|---|---|
| `ddl_command_start` | The only point at which the transaction can lack an ID, and so can wait without blocking the slot's creation. It fails a long or multi-transaction statement before its work. |
| `ddl_command_end` | The first point at which the objects are known, so only this check can exempt temporary ones exactly. |
| A deferred trigger on `lagproof.ddl_history` | A slot that was lost since the statement. |

The first check guesses from the text whether a statement is local. A wrong guess costs the wait, or a wait that was not needed.

Before the first slot exists the rule is off: the schema dump follows the slot, and an interrupted `start` must not stop DDL.

## Wrong guesses

- **That the rule makes the replay of missed DDL needless.** A replica's gap begins where the log ends, not where the slot was lost. With
  the stores stopped, `ALTER TABLE` and then the loss of the slot gave the same gap as before, and the nine scripts of that kind
  still failed once their statements were reordered. A replica that falls off the log misses DDL too. `kept_rows.sql` also serves
  streaming replicas.
- **That `lagproof.get_fence_mode()` is `held` during a roll-forward.** It stays `open`, so the deferred trigger stopped the replay of a
  `DROP TABLE` on a restored primary. The check reads the row of `lagproof.fence`.

## Options for the remaining gaps

| Option | Result |
|---|---|
| Also refuse DDL while no store captures | Not built. DDL would depend on lagproof's processes, and a store that lags still leaves a gap. |
| Load a rewritten table again, and block the cutover until an acceptance | Not built. It needs a restore from the quarantine and a named condition in every verdict. Without them, damage that is found today would reach the replicas. |
| Never empty a table at a missed statement | Chosen. |

Both remaining tier 1 bugs came from one optimization: a replica emptied an intact table without a stable key, and the resync inferred from
row counts and a summary whether the primary was damaged. That inference and the retries with other sequence values are deleted. Such a
table is now a mismatch until `repair --from PRIMARY`, where an intact one used to resynchronize by itself. The inference that remains decides only
from the WAL and from rows that both copies still have.
