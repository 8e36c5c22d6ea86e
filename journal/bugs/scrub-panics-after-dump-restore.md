# The scrub's handler panicked after a dump was restored

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** While a primary that was restored from a dump was fenced, `status` showed "index out of range" for the scrub of
  a replica's table with a generated column.
- **Cause.** The primary's digest index still had the table's former OID, for which the catalog has no generation expression.
  The query then had no column. A generated column that is dropped at that moment has the same effect.
- **Fix.** The primary answers that its table definitions are being read, and the replica tries again.
- **Cost.** None. The replica's scrub of that table still waits until the primary's index is current.
- **Test.** `TestGeneratedValuesOfAReplacedTableAreUnavailable` in `internal/verify/scrub`.
