// Package protocol follows the state of a PostgreSQL session from the messages that pass between client and server. It
// performs no I/O, takes no lock and reads no clock: the caller reports each message and acts on the results.
package protocol
