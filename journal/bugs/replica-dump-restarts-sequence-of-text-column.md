# A replica's dump restarted a sequence that feeds no integer column

Found by the tester of the operator's tools, a model. After the emergency SQL, `'INV-' || nextval(...)` began at 1 again.

**Cause.** A replica's database had no value of the primary's sequences, and only integer columns show one.

**Fix.** Each replica's agent saves its sample of those sequences in the database. The emergency SQL skips a million values after the sample, as a promotion
does, and names each such sequence. The sample has its own column: as the stopped value, it could fail a replayed `ALTER SEQUENCE ... MAXVALUE`.

**Cost.** Read regions now sample the primary too, every 30 s. The value is an estimate, and a dump from before the first sample has only the warning.

**Test.** `TestReleasedSequenceWithoutAnIntegerColumnPassesThePrimarysSample`.
