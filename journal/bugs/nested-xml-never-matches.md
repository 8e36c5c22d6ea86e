# An xml value in an array never matched

- **Found by** the tester of the known issues, a model.
- **Symptom.** An `xml[]` element with blank lines after its declaration was a mismatch that repair could not end.
- **Cause.** The output function drops one leading newline on each trip. Only a column of type `xml` got it back.
- **Fix.** The catalog lists the paths to the `xml` values of each column, through domains, arrays and composites. From
  them, the cast builds one regular expression that finds the start of each such value under any depth of quoting, and adds
  the newline only there.
- **Rejected.** Adding a newline after every opening quote would change the `text` attributes of a composite.
- **Cost.** A table with nested `xml` is written with `INSERT` instead of `COPY`. No digest changed.
- **Test.** `TestXMLSurvivesReadAndCast` in `internal/pg/snapshot`, with seeded values full of quotes and newlines.
