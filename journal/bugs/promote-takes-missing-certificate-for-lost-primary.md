# `promote` took a missing certificate for a lost primary

Found by the tester of the cutover fixes, a model. The primary site's nodes were down, its database ran, and its connection string named an `sslrootcert`
that the operator's host lacked. `promote` succeeded, and both sites accepted writes.

**Cause.** The direct probe counted every error without a listed SQLSTATE as unreachable, although it had opened no socket.

**Fix.** An invalid connection string, a failed certificate check and a TLS alert are blockers that print the error.

**Rejected.** Counting only dial errors and timeouts as unreachable blocks the promotion behind a proxy that closes the connection, or beside a standby.

**Cost.** The operator's host needs the files that the lost primary's connection string names, or a string without them.

**Tests.** `TestProbeThatCannotUseItsCertificatesProvesNothing`.
