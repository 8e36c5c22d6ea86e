# `verify` named the primary after every replica had rejected a row

**Found by** the developer of the replay fixes, a model.

**How it showed.** `verify` printed "diverged: onprem", while `status` and `mismatches` rightly named the three replicas.

**Cause.** A verdict names the copies outside the largest group. Only the ledger knew that the replicas had refused the change.

**Fix.** `verify` names the replicas if the ledger holds no mismatch of the primary, and each differing replica has a mismatch and a refusal.

**Second fix.** A report derived its reason from the digests alone. It now has the reason of `verify`, or for an earlier position that of the mismatches
that were open at it. `report check` derives only the verdict again, which is the same.

**Test.** `TestReplicasThatRejectARowDoNotOutvoteThePrimary` in `test/e2e`, whose new step failed without the fix.
