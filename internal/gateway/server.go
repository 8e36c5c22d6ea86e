package gateway

import (
	"maps"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// closedOwner is the owner of a server connection that must not be attached again.
var closedOwner = &session{}

// server is a pooled server connection.
type server struct {
	*upstream.Connection
	route   *route
	profile profileKey
	// owner is the attached session, nil or closedOwner.
	owner atomic.Pointer[session]
	// clientOutput is the write buffer of relayResponses.
	clientOutput []byte

	// The owner's mutex guards the remaining fields and Connection.Parameters.

	state sessionState
	// spareOutput and spareRequests are lent to the owner.
	spareOutput   []byte
	spareRequests []request
	// statements is keyed by statement.serverName.
	statements map[string]*serverStatement
	useCount   uint64
	// parameterReport caches getParameterReport. It is the zero value after Parameters changed.
	parameterReport unique.Handle[string]
	// lastTransaction identifies the last transaction that ran on this connection.
	lastTransaction transactionID
	// hasForeignSequenceState is set if currval may return the value of an earlier owner.
	hasForeignSequenceState bool
	// forcesWarnings is set if the connection is known to have forcedMessageLevel in place of silentMessageLevel.
	forcesWarnings bool
	// hasTemporarySchema is set if some owner has created a temporary object.
	hasTemporarySchema bool
	// mustClose is set if the connection may hold state or responses that the gateway does not track.
	mustClose bool
	// isLost is set if the connection failed before the owner sent anything.
	isLost bool
}

// transactionID is the count-th transaction of the session with processID.
type transactionID struct {
	processID uint32
	count     uint64
}

func newServer(connection *upstream.Connection, owner *route, key profileKey) *server {
	return &server{Connection: connection, route: owner, profile: key, statements: map[string]*serverStatement{}}
}

func (s *server) getOwner() *session {
	if owner := s.owner.Load(); owner != closedOwner {
		return owner
	}
	return nil
}

// relayResponses passes input to the attached session until the connection fails. A server sends nothing
// to an idle connection except the reason why it closes it.
func (s *server) relayResponses() {
	_ = s.Serve(func() error {
		if owner := s.owner.Load(); owner == nil || !owner.handleServerInput(s) {
			return errStaleServer
		}
		return nil
	})
	s.Close()
	if owner := s.owner.Swap(closedOwner); owner != nil {
		owner.handleServerLoss(s)
	}
}

// getParameterReport returns a ParameterStatus message for each reported setting.
func (s *server) getParameterReport() unique.Handle[string] {
	if s.parameterReport == (unique.Handle[string]{}) {
		var report []byte
		for _, name := range slices.Sorted(maps.Keys(s.Parameters)) {
			report = wire.AppendMessages(report, &pgproto3.ParameterStatus{Name: name, Value: s.Parameters[name]})
		}
		s.parameterReport = unique.Make(string(report))
	}
	return s.parameterReport
}

func (s *server) recordParameter(body []byte) {
	name, rest, _ := wire.CutString(body)
	value, _, _ := wire.CutString(rest)
	s.Parameters[string(name)] = string(value)
	s.parameterReport = unique.Handle[string]{}
}
