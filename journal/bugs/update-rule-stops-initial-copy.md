# A table with a rule stopped the initial copy

Found by the apply and schema testers, both models. A chunk that collided with a logged row failed with 0A000 at each retry.

**Cause.** Such a chunk was inserted with `ON CONFLICT`, which PostgreSQL rejects for a table with a rule, even one that does not fire.

**Fix.** The insert looks each key up with `NOT EXISTS`. Nothing else writes the chunk's range meanwhile.

**Test.** `TestDDLOnAPartlyLoadedTable` (foreign key, new label and rule) in `internal/replica`.
