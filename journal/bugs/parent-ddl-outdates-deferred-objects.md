# DDL on a parent outdated the deferred objects of its children

Found by the developer of the copy fixes, a model, with a larger set of random DDL during the initial copy. After `DROP TABLE ... CASCADE` of an inheritance
parent, an unrelated statement failed on the target. After `RENAME COLUMN` on a parent, a child's index could not be built and the copy stopped.

**Cause.** Deferred objects are stored as text, and are created before a statement that names their table. A statement on a parent
recurses to children that it does not name.

**Fix.** The descendants of a named table count as named.

**Cost.** Such a statement builds the children's indexes early, which slows the rest of their load.

**Test.** `TestDDLOnAParentReachesTheDeferredObjectsOfItsChildren` in `internal/schema`.
