# A cutover attempt rewound the sequence of an excluded table

Found by a tester of the core, a model.

**Symptom.** The target had more rows in an excluded table than the source. After step `ready`, even of an attempt that aborted, its inserts failed with 23505.

**Cause.** The step gave every running sequence the source's value, and those of excluded tables run on a replica.

**Fix.** Such a sequence only moves forward. An aborted attempt can still make it skip values.

**Test.** `TestStagingRewindsNoSequenceOfAnExcludedTable`.
