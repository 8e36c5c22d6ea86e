# A primary that restarted with an earlier clock refused direct writes

Found by the tester of the known bugs, a model.

**Symptom.** After a cutover, the new primary restarted with its clock an hour earlier. It refused every write without
an epoch as older than the cutover.

**Cause.** The fence compares a transaction's start with the time at which it opened.

**Fix.** The confirmation of a start moves an opening time that lies in the future to the start of the server.

**Cost.** None. A clock that is set back without a restart still refuses such writes until it passes the opening time,
or until `SELECT lagproof.confirm_start()`.

**Test.** `TestUnstampedWriteIsAcceptedAfterARestartWithAnEarlierClock`.
