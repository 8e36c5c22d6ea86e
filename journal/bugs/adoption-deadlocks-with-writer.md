# A client's retries kept the adoption of a promoted standby from succeeding

Found by the chaos family `follower` (seed 404): six attempts in two minutes each ended with a deadlock.

**Cause.** Dropping the inherited schema `lagproof` locked its objects and then the tables with a fence. A writer locks them in the opposite order.

**Fix.** The adoption locks the fenced tables first. Its lock timeout is now 20 s, because the inherited fence makes a writer wait 15 s for a confirmation.

**Rejected.** Ending that wait with `setval` would change the database in a dry run too.

**Cost.** Each table with such a writer can delay the adoption by 15 s.

**Test.** `TestAdoptionDoesNotDeadlockWithAWriterOfTheInheritedFence`.
