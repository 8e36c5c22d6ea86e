# Enabling TLS on the server stopped logins through the gateway

Found by the client tester, a model. After `ssl = on`, `hostssl` and a reload, every login failed under `sslmode=prefer`.

## Cause

Clients' connections used only the mode that the long-lived monitor connection had negotiated.

## Fix

If the server refuses TLS, or refuses the login before authentication, the gateway tries the other mode that `sslmode`
permits, as libpq does.

## Cost

Until the monitor reconnects, each such login takes two connections.

## Test

`TestServerBeginsToRequireTLSAndACertificate` in `internal/gateway`.
