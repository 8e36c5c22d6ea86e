# A session waited 30 s for the standby of a lost site

Found by the gateway tester, a model. A response was waiting for the synchronous standby when the site failed. Its session ended only 26 s
after `promote`.

**Cause.** `promote` makes the gateway close its connections to the lost site, but a handler that confirms a response does not read its connection.

**Fix.** The wait also ends when its route is discarded. The error stays 08007, because the transaction may have committed.

**Test.** `TestPromotionEndsAWaitForTheStandbyOfTheLostSite`.
