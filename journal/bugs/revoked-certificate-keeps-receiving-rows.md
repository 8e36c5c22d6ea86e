# A node with a revoked certificate kept receiving rows

Listed as a known limit, and reproduced by a tester, a model. A row that was written 20 s after a revocation reached the
revoked node.

**Cause.** The server tested the certificate only at the start of a request, and a stream is one request.

**Fix.** A running request is tested every second, and aborted once its certificate is revoked. An unreadable file ends
no stream.

**Cost.** Each open stream reads `_revocations.json` once a second.

**Test.** `TestRevocationEndsAnOpenStream` in `internal/platform/rpc`.
