# The restore of a replica's dump stalled verification

Found by the tester of the operator's tools, a model.

**Symptom.** Every verdict stayed `pending` until the agent restarted.

**Cause.** The hasher wrote its barrier before the dump had added `lagproof.marker` to the publication, and waited for it.

**Fix.** A restored dump [does not count as the copy](gateway-writes-to-primary-during-dump-restore.md) until that table is
published.

**Cost.** No node connects to a copy that was restored with `--no-publications`. The error names the publication.

**Test.** `TestCopyIsNotServedWhileItsDumpIsRestored`.
