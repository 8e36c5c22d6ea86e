# The one-log test with hashing beside the load

The questions, which need separate hosts with less memory than data:

1. How far from the link's limit is the first permitted cutover, now that every copy is hashed beside the load?
2. Does the application keep its latency during the copy?
3. How fast does a backlog drain, and how long do a lost slot and a failover stop verdicts and regional reads?
4. Do batches, long transactions and index builds delay the replicas?
