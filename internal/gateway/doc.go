// Package gateway is a PostgreSQL proxy that stamps the primary epoch, holds transactions during a cutover and
// then moves each session to the new primary.
//
// A client session belongs to an endpoint: the primary of a shard, or this site's copy of it. The
// endpoint's current route names a copy and an epoch, and admits each transaction. The epoch is a startup
// option of the route's connections, so RESET ALL keeps it and a client's own value overrides it.
//
// In session mode a server connection serves one client for its whole life (move.go). In transaction mode it is
// reset at each change of client (pooling.go).
//
// Package protocol holds each session's protocol state, and performs no I/O. This package feeds it, writes its output and
// waits where it needs an answer of the server (relay_requests.go, relay_responses.go).
//
// Each client and each server connection has one handler, which reads from it and writes directly to the
// peer. Handlers share the workers of package socket, so each wait in one must follow a Detach. The
// session's mutex guards both sides. Writes never block, and the mutex is never held during a wait.
package gateway
