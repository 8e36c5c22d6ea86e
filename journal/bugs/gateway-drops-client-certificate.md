# The gateway dropped lagproof's client certificate

Found by the client tester, a model. With `clientcert` required of lagproof's role, no gateway served any client.

## Cause

pgx finds the certificate by the pointer of the TLS configuration. `SplitByHost` put the pointers of the original into a
copy. The failover watch and the cleanup of standby slots had the same fault.

## Fix

Each copy keeps its own pointers. Clients' connections still present no certificate, on purpose: a client on the
gateway's host would otherwise log in with lagproof's.

## Cost

A server that requires a certificate of the applications' roles cannot serve them through the gateway.

## Test

`TestServerBeginsToRequireTLSAndACertificate` in `internal/gateway`.
