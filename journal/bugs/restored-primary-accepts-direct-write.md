# A restored old primary accepted direct writes after 5 s

Found by the tester of the known bugs, a model.

**Symptom.** After a cutover, the old primary was restored while its agent was down. It acknowledged an insert that
reached no copy.

**Cause.** The wait for the confirmation ended by admitting the write.

**Fix.** After 15 s the write fails, and its hint gives the remedy.

**Cost.** See [primary-continuity.md](../decisions/primary-continuity.md).

**Test.** `TestWritesAfterARestartWithoutALogStoreFailWithTheRemedy`, which replaces the test that expected the write to
succeed.
