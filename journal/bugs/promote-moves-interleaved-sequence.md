# `promote` moved a sequence onto another shard's values

Found by a tester of the core, a model.

**Symptom.** A sequence gave 1, 11, 21, and one row had the ID 5002 from another shard. After the promotion it continued with 10005012.

**Cause.** The margin was added to the highest stored value, whatever its remainder.

**Fix.** The result is a whole number of increments from the primary's sampled value. The emergency SQL has no sample and still
follows the highest row: aligning to `START` would be wrong after any `RESTART WITH`, and the highest row is usually the shard's own.

**Test.** `TestPromotionKeepsInterleavedSequencesOnTheirOwnValues`.
