# Hash partitions rejected rows after a change of encoding

Found by the apply tester, a model. From LATIN1 to UTF8, a table that is hash-partitioned on text rejected 77 of 100 rows on the
target. `check` had passed.

**Cause.** PostgreSQL hashes the encoded bytes, so a row belongs to another partition on the target. The log names the leaf
partition.

**Fix.** `check`, `start` and `region add` refuse a target with another encoding if a migrated partition is chosen by the hash of
a collatable type, `jsonb` or a record. SQL_ASCII is exempt, because its bytes are not converted.

That left a table that is created after `start`, because the primary did not know the encodings of the targets. Each replica now
reports its encoding before it takes the schema and at each refresh, and the primary refuses such a table while one differs. A new
primary learns of a third copy's encoding only at that copy's next refresh.

**Cost.** Such a database must keep its encoding, even if its keys are all ASCII.

**Test.** `TestHashPartitionOnTextNeedsTheEncodingOfTheSource` in `internal/schema/preflight`. Without the fix `check` finds no
error. `TestLaterHashPartitioningOnTextNeedsEqualEncodings` in `internal/replica` covers the later table.
