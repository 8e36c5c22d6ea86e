# Calls between nodes

**Problem.** Nodes exchange three kinds of traffic over links that stall, flap and fail in one direction: small
calls on the cutover path, long polls for checkpoints, and bulk streams (log, copy chunks, repair). The starting
design lists gRPC.

| Option | For | Against |
|---|---|---|
| gRPC with protobuf | Standard; keepalives and flow control included | A code generator in the build, and a second definition of every message. One HTTP/2 connection per peer puts copy chunks and the final checkpoint in one TCP queue, which matters on a capped link. |
| gRPC with a custom codec | No generator | Keeps the shared connection unless every caller manages its own. |
| HTTP/1.1, generic typed endpoints, CBOR | A Go struct is the message; one TCP connection per concurrent call; the same port serves metrics, profiles and the dashboard | We write framing and liveness ourselves (about 350 lines). |

We chose HTTP/1.1. This was decided on structure; the options were **not** benchmarked against each other.

**Liveness.** A fixed idle timeout was the first idea, and it fails a required scenario on paper: with 30 s of
link delay the TLS handshake alone outlasts any timeout that detects a silent stall quickly. The client therefore
starts at 5 s per peer, doubles after each expiry, and resets to 5 s plus three times the last response time. The
server sends a heartbeat each second. The timer runs only while the client is blocked in a read, so an applier
that is slow to consume is not taken for a dead link.

Doubling was too slow: under 30 s of delay, `verify` took 105 s, of which 35 s went to the timeouts of 5, 10 and 20 s.
The factor is now 8, so the second attempt has 40 s.

**Truncation.** A stream ends with an explicit end or error frame. Without it, a connection closed between two
messages would look like a complete copy chunk.

**JSON or CBOR.** Keys and rows are bytes, and text from a SQL_ASCII database need not be UTF-8. JSON replaces such
bytes silently. CBOR carries them, and its library reads the same struct tags as `--json` output.
