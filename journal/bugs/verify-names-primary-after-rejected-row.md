# `verify` named the primary after every replica had rejected a row

**Found by** the developer of the replay fixes, a model.

**How it showed.** `verify` printed "diverged: onprem", while `status` and `mismatches` rightly named the three replicas.

**Cause.** A verdict names the copies outside the largest group. Only the ledger knew that the replicas had refused the change.

**Fix.** `verify` names the replicas if the ledger holds no mismatch of the primary, and each differing replica has a mismatch and a refusal.

**Open.** A report, and the verdict of an earlier position, derive their reason from the digests alone, which `report check` repeats offline:
`replay/report_names_primary_after_rejected_row`. No fix was tried for those.

**Test.** `TestReplicasThatRejectARowDoNotOutvoteThePrimary` in `test/e2e`, whose new step failed without the fix.
