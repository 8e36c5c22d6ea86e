# A saved emergency script destroyed the sequences of an upgraded replica

Found by the operator tester, a model. The script of 084bbd8 succeeded on an upgraded replica, and every `nextval` then
failed.

**Cause.** A replica's sequences are narrowed, and that script drops the saved definitions without restoring them.

**Fix.** An event trigger that the script does not know releases the sequences before schema `lagproof` is dropped.

**Cost.** One more event trigger. Without the privilege to create it, the saved script must still be replaced.

**Test.** `TestReleasedEmergencySQLLeavesUsableSequences` in `internal/schema`.
