# An adopted replica issued sequence values

Found by the core tester, a model. For about 2 s after `start --adopt`, or for as long as the agent was then down, `nextval` on the
fenced replica returned values that the primary also issued.

**Cause.** Only `Finish` and the cutover participant stopped the sequences, and both run after the adoption.

**Fix.** The transaction that fences the database also stops them, as that of a schema restore does.

**Cost.** That transaction locks every sequence. `check` already requires a lock table that holds all relations.

**Test.** `TestAdoptionStopsTheSequences`.
