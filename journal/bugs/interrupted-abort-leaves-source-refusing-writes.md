# An interrupted abort left the source refusing writes

Found by the tester of the cutover fixes, a model. No release has it.

**Symptom.** The source's nodes died while the commit that reopened the fence waited for the standby. The fence's row was open,
every write was refused, and so was `force_decision`.

**Cause.** To keep a rolled-back reopening from admitting writes, `set_fence` left the epoch to `publish_epoch`, a second round trip.

**Fix.** `set_fence` sets the epoch when a closed fence opens; `get_fence_mode` already refuses writes until it commits.
A target still opens in two steps, so `force_decision` now completes the second.

**Cost.** None.

**Test.** `TestInterruptedTransitionNeedsNoNodeToAcceptWrites`.
