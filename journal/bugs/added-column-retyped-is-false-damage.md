# An added column that changes its type is false damage

**Found by.** The verification tester, a model.

**How it showed.** One transaction added a `timestamp` column, filled it and made it `timestamptz`. The next scrub
called every row damaged. Renaming a label of an added enum column did the same.

**Cause.** Only the old columns were checked before the digests were kept, and the new one had been hashed in its
earlier text form.

**Fix.** The index records the types in which it hashed added columns. It builds the table again if the catalog then has
another type, an enum label that is as new as the column, or a type that can contain an enum.

**Cost.** A table is indexed again if it is written right after it gains a column of a composite, range or array type of
the application, or of an enum from the same transaction.

**Test.** `TestColumnThatIsAddedFilledAndRetypedIsNoDamage`.
