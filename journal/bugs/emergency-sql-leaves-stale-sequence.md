# The emergency SQL left a stale sequence on a replica of 084bbd8

Listed among the known issues, seen once. The script advances sequences with `lagproof.release_sequences`, which that
release lacks, so the first insert repeated a key.

**Fix.** On such a replica, the script itself moves each sequence past its integer columns.

**Test.** `TestEmergencySQLAdvancesTheSequencesOfAFirstReleaseReplica` in `internal/schema`.
