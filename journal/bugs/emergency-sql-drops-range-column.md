# The emergency SQL dropped columns with a misplaced range type or collation

Found by the tester of the coordinator's fixes, a model. The application had created both in schema `lagproof`.

**Cause.** A range type moved without its constructor functions, whose drop cascades to it. The search for dependents
knew only relations, functions and types, and no internal dependency.

**Fix.** Constructors and collations move too. The search covers every kind of object in the schema, and their owners.

**Test.** `TestEmergencySQLKeepsColumnsWithMisplacedRangeOrCollation` in `internal/schema`.
