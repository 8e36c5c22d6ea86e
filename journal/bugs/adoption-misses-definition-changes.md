# A cutover changed definitions that the comparison did not list

Found by the operator tester, a model. After a seed's dump, the source swapped a function's parameter names, gave a
column `COLLATE "C"`, gave a sequence an owner and revoked a foreign server. Adoption and cutover named nothing, and the
new primary answered differently.

**Cause.** The comparison listed what to compare, and nothing showed what it left out. It also took collation 950 for
the default of every type.

**Fix.** Every column of the catalogs of PostgreSQL 15 to 18 is classified in
`internal/schema/testdata/catalog_columns.txt` as compared, copied, or omitted for a reason. `inventory_details.sql`
compares those that the review found missing, among them security labels, base types and language grants. A column's
collation is compared with its type's. Adoption refuses
a seed whose functions, sequences, domains or foreign servers differ in these details.

**Cost.** One more property for each function and sequence. The classification is a review: the test proves that it is
complete, and changes only a sample of the compared columns.

**Test.** `TestEveryCatalogColumnIsClassified` and `TestDifferingDetailsAreNamedAndEqualOnesAreNot` in
`internal/schema`. Without the fix the second finds no condition.
