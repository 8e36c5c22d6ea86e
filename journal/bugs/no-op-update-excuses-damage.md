# An update that changes nothing excuses damage

**Found by.** The developer of the earlier fix, a model, by reading.

**How it showed.** With a `numeric` key, one such update before a rewrite in a gap let one damaged row reach the
replicas.

**Cause.** The number of updated rows was compared with that of differing rows. The WAL has no old values, so it cannot
show that an update changed its row.

**Fix.** The count is gone. Only a key that the WAL names explains a rewritten row. So that ordinary tables still need
no operator, the decoder now finds a key behind other columns, and reads domains and `numeric`.

**Cost.** Updates before a rewrite in a gap need an operator if the key has another type, such as an enum, or lies
beyond the first 256 bytes of the logged row.

**Test.** `TestGapNeverLosesOrResurrectsAnAcknowledgedRow`, case "update that changes nothing", and
`TestGapSaysWhatItKnows`.
