# The emergency SQL rewound a sequence that also feeds a text column

Found by the tester of the cutover fixes, a model. One sequence numbered an integer key and a text key. On a replica it continued after the integer key's
largest value, without a warning, and repeated the text key's values.

**Cause.** Any integer column was taken to show the sequence's latest value.

**Fix.** A sequence that feeds a column of another type is sampled, estimated and named like one without an integer column.

**Rejected.** Saving every sequence's sample writes a row on each replica for every busy table and sample.

**Test.** `TestReleasedSequenceWithoutAnIntegerColumnPassesThePrimarysSample`.
