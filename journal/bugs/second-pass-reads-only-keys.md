# A target's second scrub pass read only keys

**How it showed.** Chaos runs logged storage damage of one or two rows on a healthy target, and every verdict stayed `match`. The worse effect was
silent: that pass compared no value, and still counted as the scrub that proves more than the load.

**Cause.** A scrub job kept the table's state from its start. After a read-back that state is the key pass, so the pass that the job began read only
keys too. A row that the feed changed meanwhile was compared with an empty digest.

**Wrong guesses.** We suspected the feed's new queue and the blind writes, and churn without an initial copy showed nothing. A build that printed
each correction showed a row without values on its first hit.

**Fix.** The job takes the new pass's state. The index also refuses rows without values outside a gap pass and a key pass.

**Test.** `TestTargetReadsItsRowsBackBesideTheLoad`, `TestKeyPassFindsTheRowThatWasInsertedBehindTheReadBack`.
