# A corrected row with a TOAST value stays damaged

**Found by.** The verification tester, a model.

**How it showed.** After the operator had corrected and accepted an overwritten row, a fault of a replica at that row
was blamed on the primary.

**Cause.** An update that keeps a TOAST value rightly keeps the mark, and nothing cleared it later.

**Fix.** A [match clears the mark](failover-to-intact-standby-stays-damaged.md).

**Cost.** None.

**Test.** `TestCorrectedRowWithATOASTValueIsNoLongerDamaged`.
