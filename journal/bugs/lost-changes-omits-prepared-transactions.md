# `lost-changes` omitted the prepared transactions that an old primary rolled back

A cost of [that rollback](prepared-transaction-commits-after-revocation.md), which a review listed as a known issue.

**Symptom.** A transaction manager that had decided to commit lost that branch, and only a node's log said so.

**Cause.** `lost-changes` is decoded from commits.

| Option | Assessment |
|---|---|
| Commit them, and decode their rows | The old primary would apply a write of an old epoch that the application may have aborted, and prepared DDL would need an operator. |
| Decode with `two_phase` | The slot has usually confirmed the prepare record already, and then sends the rows only at a commit. Not built. |
| **Record each one before its rollback** | Chosen. |

**Fix.** The node saves the identifier, owner, time and written tables of each. `lost-changes` prints them last, with operation `prepare`, and
`finish` and `uninstall` refuse to give them up like any lost change. Their rows are not available.

**Test.** `TestPreparedTransactionCannotCommitOnASupersededPrimary`, which required an empty export before.
