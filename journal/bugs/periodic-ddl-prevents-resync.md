# Periodic DDL kept a resync from beginning

Found by the stress tester, a model. With a view that was replaced five times a second, every replica still waited after 90 s.

**Cause.** A copy needs exactly the schema of the position at which it resumes. It repeated the primary's history and a barrier until
no statement had arrived in between.

**Fix.** It takes a barrier, fetches the history, and reads the log up to a second barrier. It replays the history without the
statements that this part of the log holds, and resumes at the first barrier. No message changes.

**Test.** `TestGapIsSkippedWhileDDLContinues` in `internal/replica`.
