# After `pause`, `status` said to wait for a scrub

Found by the operator tester, a model.

**Cause.** A paused scrub has no scheduler, and reported the same condition as one that is starting.

**Fix.** It says that it is paused, and advises `resume`. The condition stays, because a cutover still lacks the scrub's evidence.

**Test.** `TestPausedScrubAdvisesResume`.
