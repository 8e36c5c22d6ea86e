# Replicas that reject a row outvote the primary

**Found by.** The developer of the replay fixes, a model, by reading.

**How it showed.** Every replica rejected an inserted row. The mismatch named the primary, and `repair --from REPLICA`
deleted the row there.

**Cause.** Replicas with the same schema refuse the same change, and their agreement counted as independent evidence.

**Fix.** Each batch of checkpoints names the tables in which the replica has rejected or evicted a row since its last
match, and says whether a statement has failed. Such a replica neither votes nor serves as a donor for a row that the
primary has from a write, unless the primary is damaged.

**Rejected.** Counting a skipped update too: replicas that matched the primary all skip one only if the primary's key is
damaged, and then their vote is right.

**Cost.** One query on each replica for each batch of checkpoints. While it has a deviation, that reads up to 100,000
rows of the quarantine.

**Test.** `TestReplicasThatRejectARowDoNotOutvoteThePrimary`.
