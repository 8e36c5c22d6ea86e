# `run` said that a finished `uninstall` had yet to finish

A regression of [this fix](run-cannot-resume-uninstall.md), found in its review by a model.

**Cause.** The default `uninstall` leaves the replicas fenced, and `run` took every remaining fence for unfinished work.

**Fix.** `run` names each such copy and the flag that removes its fence. It keeps the nodes running, because that command needs them.

**Test.** `TestRunNamesTheFlagThatRemovesEachRemainingFence` in `internal/cli`.
