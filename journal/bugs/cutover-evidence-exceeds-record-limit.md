# The evidence of a cutover could exceed etcd's size limit

Found by a reviewer, a model.

**Symptom.** From about 20,000 tables in a shard, the evidence was never stored, and `report --cutover` waited until its timeout.

**Cause.** It was one record, and etcd accepts 2 MiB in a request.

**Fix.** Content above 1 MiB is stored in parts under its digest. The record that names them is written last, so a reader sees all parts or none,
and an interrupted writer's parts never mix with another's. Smaller content keeps its format.

**Test.** `TestCutoverEvidenceAboveTheRecordLimitIsStoredOnce`.
