# The emergency SQL dropped a view, function or sequence in schema lagproof

What remained of [an earlier bug](emergency-sql-drops-misplaced-table.md), found by the tester of its fix, a model. Without event triggers,
nothing keeps a role named `lagproof` from creating objects there. By reading, `uninstall` dropped them too, and an upgrade dropped such a function.

**Cause.** Only lagproof's tables were known by name. The owner does not tell, because the application can use lagproof's role.

**Fix.** The names of lagproof's functions, views and sequences are taken from the installation script and from a list of the released ones.
`uninstall` refuses while the schema has any other object, and an upgrade drops only those names. The emergency SQL moves the others, through a
function that the installation defines; about 200 names in the script itself would be wrong for every other release.

**Cost.** Each release must add its functions to `released_functions.txt`. On a copy that has not been upgraded, the script moves only tables, types and
collations. An application's function with the name of one of lagproof's counts as lagproof's.

**Test.** `TestMisplacedViewsFunctionsAndSequencesAreKept` and `TestUpgrade`.
