# A rebuilt index lets the primary's damage outvote the replicas

**Found by.** The verification tester, a model.

**How it showed.** After one damaged byte on the primary and `ALTER TYPE ... ADD VALUE`, automatic repair copied the
damage to three replicas that agreed.

**Cause.** Rows that both copies had indexed again were taken for a replayed rewrite. Such replicas had no vote, and
were presumed wrong.

**Fix.** Both exceptions are deleted. Replicas that agree outvote the primary after any DDL, and a row that was indexed
again on the only replica is ambiguous.

**Rejected.** Keeping the exception for the rewritten columns: damage in such a column would still spread.

**Cost.** If a replayed rewrite does give other values on the replicas, the operator must run `repair --from PRIMARY`.

**Test.** `TestReplicasOutvoteAPrimaryThatWasIndexedAgainWithThem`.
