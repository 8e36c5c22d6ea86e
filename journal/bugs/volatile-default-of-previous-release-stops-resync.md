# A volatile default that fe3df62 captured in a gap stops an upgraded replica's resync

Found by the tester of the resync fixes, a model. A gap under fe3df62 added a volatile default to a table without a key and wrote no row. After the upgrade, the
primary had a false mismatch, and the resync waited for an operator. The replica kept its rows.

**Cause, by reading.** That release records no summary of the rows with the statement, and a table without one counts as differing.

**Open.** No fix was tried: without the summary, nothing shows that the replica's rows may be given up. The upgrade steps say to let a resync end first.

**Test.** `repair/volatile_default_of_previous_release_stops_resync` in `test/knownbugs`.
