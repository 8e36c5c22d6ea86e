# The count of updates excuses damage after a rewrite

**Found by.** The tester of the repair fixes, a model.

**How it showed.** A damaged standby took over, and the gap updated one other row before and after a rewrite. The damage
reached every replica.

**Cause.** The resync compared the number of updates before the rewrite with that of differing rewritten rows. The row
that was updated again left its share to the damaged row.

**Fix.** The count is not used if the WAL names every updated key, if the gap removed a row, or if it updated rows in
more than one file of the table. The evidence for a row that is not named is then missing. One case remains: an update
that changed nothing, whose key cannot be decoded, still balances one damaged row. The count has since been
removed; see [no-op-update-excuses-damage.md](no-op-update-excuses-damage.md).

**Cost.** If the updated keys cannot be decoded, updates before a rewrite need an operator as soon as the gap also
deletes a row or updates one after the rewrite.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "update before and after a rewrite".
