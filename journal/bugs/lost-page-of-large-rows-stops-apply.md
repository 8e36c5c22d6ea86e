# A lost page of large rows stops every applier

**Found by.** The tester of large sizes and load, a model.

**How it showed.** After the primary lost 140 rows of 8 MB, each replica failed at the marker that preserves them, for
good.

**Cause.** The rows of a marker were sent as one parameter, above the protocol's 1 GiB.

**Fix.** They are written in statements of 8 MiB while they are read, and compared with the earlier entries by hash.

**Cost.** A second connection during that marker.

**Test.** `TestOneRepairRestoresLargeRowsAndDropsADeadPage`.
