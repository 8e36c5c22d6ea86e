# A verdict names the intact replica

**Found by.** The verification tester, a model.

**How it showed.** While the primary was being indexed, two replicas differed, and `verify` named only the intact one.

**Cause.** Without the primary, the first site won a tie.

**Fix.** Such a tie names every compared site.

**Cost.** None.

**Test.** `TestDecide`.
