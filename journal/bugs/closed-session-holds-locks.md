# A closed session held its locks for 15 s

`TestLargeTransactionsAreWrittenBeforeTheyCommit` failed on a machine with 8 cores. After a rollback to a savepoint, the second
speculation reached its lock timeout on a row of the first, and was abandoned. The server logged `incomplete message from client` for
the first session 13 s later.

The context had ended in the middle of a large write. pgx then sends a cancel request and `Terminate`, and reads until the server closes
the socket, for up to 15 s. The server took `Terminate` for a part of the unfinished message and waited for the rest. Every session of
lagproof could do this, so a speculation could also stall the log for 15 s.

`postgres.Close` now closes the socket itself, and a speculation waits for its backend's rollback before the next one of the same
transaction begins. The first guess was only the second cause, a statement that still runs. The test is unchanged.
