# An equal column checksum spread damage beside a volatile default

- **Found by** a model that read the [fix for a volatile default in a gap](volatile-default-in-gap-spreads-damage.md).
- **Symptom.** A damaged value with the 16-bit checksum of the intact one, which is one in 65,536, reached every replica under `match`.
- **Cause.** A row counted as written if its checksums differed only in the columns that the replica had computed itself.
- **Fix.** Both copies then also hash the other columns of the row with 64 bits. If those hashes differ, the row needs the usual evidence of a write.
- **Cost.** In such a resync, each row of the table is read once more on both copies.
- **Test.** `TestVolatileDefaultInAGapHidesNoLaterDamage`, which searches for such a value.
