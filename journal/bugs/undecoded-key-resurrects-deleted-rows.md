# A key that is not decoded counts as not deleted

**Found by.** The verification tester, a model.

**How it showed.** Rows with `infinity` in their key were deleted in a gap. `repair` advised `--from REPLICA`, which
restored them on every copy. Text in `LATIN1`, and `VACUUM FULL` with a lost index, did the same.

**Cause.** Absence from the list of decoded keys was taken as proof that the row was not deleted.

**Fix.** A row is not deleted only if every removal in every file that the table may have had is decoded. The commit
records give the chain of files. Infinite and BC times are decoded; non-ASCII text in another encoding than UTF-8 counts
as undecoded.

**Cost.** Deletes of such text keys, and deletes before a `VACUUM FULL` with a lost index, still need `repair --from
PRIMARY`.

**Test.** `TestGapSaysWhatItKnows` and `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`.
