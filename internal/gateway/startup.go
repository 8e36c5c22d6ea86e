package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Request codes of startup packets.
const (
	cancelRequestCode = 80877102
	tlsRequestCode    = 80877103
	gssRequestCode    = 80877104
)

const (
	// loginTimeout is PostgreSQL's default authentication_timeout.
	loginTimeout = time.Minute
	// tlsHandshakeRecord is the first byte of a ClientHello. No startup packet is long enough to begin with it.
	tlsHandshakeRecord = 0x16
	secretKeySize      = 4
	// maxNameSize is PostgreSQL's NAMEDATALEN without the terminator.
	maxNameSize = 63
	// virtualProcessIDBit exceeds every process ID of Linux. With it, pg_cancel_backend and pg_terminate_backend on the
	// ID of a pooled session cannot reach a backend that serves another client.
	virtualProcessIDBit = 1 << 30
)

// logIn performs everything up to the first ReadyForQuery.
func (s *session) logIn(kind endpointKind) error {
	errTimeout := protocol.NewFatalError(pgerrcode.QueryCanceled, "canceling authentication due to timeout")
	defer time.AfterFunc(loginTimeout, func() { s.terminate(errTimeout) }).Stop()
	parameters, err := s.readStartupParameters()
	if err != nil {
		return err
	}
	s.reader.Reset(s.client, s.inputBuffer[:], wire.Limits{
		BufferSize: clientBufferSize, MaxBufferedSize: maxAuthenticationSize,
	})
	policy := s.service.settings.RequireTLS
	if !s.isEncrypted() && (policy == "always" || policy == "remote" && !s.isLoopback()) {
		return protocol.NewFatalError(pgerrcode.InvalidAuthorizationSpecification,
			"TLS is required (gateway.require_tls is %q); connect with sslmode=require", policy)
	}
	role := truncateName(parameters["user"])
	if role == "" {
		return protocol.NewFatalError(pgerrcode.InvalidAuthorizationSpecification,
			"no PostgreSQL user name specified in startup packet")
	}
	if s.endpoint, err = s.service.findEndpoint(cmp.Or(truncateName(parameters["database"]), role), kind); err != nil {
		return err
	}
	serverParameters, err := s.applyStartupParameters(parameters)
	if err != nil {
		return err
	}
	if err := s.service.addSession(s); err != nil {
		return err
	}
	if err := s.retryWhileUnavailable(func(current *route) error {
		return s.checkAccess(s.ctx, current, role)
	}); err != nil {
		return err
	}
	opened, err := s.authenticateClient(role, serverParameters)
	if err != nil {
		return err
	}
	s.endpoint.refreshFunctionEffects(s.ctx, 2*inspectionInterval)
	if s.isPooled && opened.Origin.HasLoginTrigger {
		if err := s.readLoginSettings(opened); err != nil {
			return err
		}
	}
	return s.sendGreeting(opened)
}

// truncateName returns the name that PostgreSQL uses for a user or database of a startup packet.
func truncateName(name string) string { return name[:min(len(name), maxNameSize)] }

// startTLS makes the session continue with TLS over stream.
func (s *session) startTLS(stream net.Conn) *tls.Conn {
	config := s.service.certificates.newTLSConfig(s.service.env.Logger)
	encrypted := tls.Server(stream, config)
	s.client, s.channelBinding = encrypted, computeChannelBinding(config.Certificates[0].Leaf)
	return encrypted
}

// replayedConn is a connection whose first bytes were already read.
type replayedConn struct {
	net.Conn
	source io.Reader
}

func (c replayedConn) Read(buffer []byte) (int, error) { return c.source.Read(buffer) }

// acceptDirectTLS handles sslnegotiation=direct, and returns the stream that starts with the first startup packet.
func (s *session) acceptDirectTLS() (io.Reader, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(s.client, first); err != nil {
		return nil, err
	}
	source := io.MultiReader(bytes.NewReader(first), &s.socket)
	if first[0] != tlsHandshakeRecord {
		return source, nil
	}
	encrypted := s.startTLS(replayedConn{&s.socket, source})
	if err := encrypted.Handshake(); err != nil {
		return nil, err
	}
	if encrypted.ConnectionState().NegotiatedProtocol != alpnProtocol {
		return nil, protocol.NewFatalError(pgerrcode.ProtocolViolation,
			"received direct SSL connection request without ALPN protocol negotiation extension")
	}
	return encrypted, nil
}

// readStartupParameters handles encryption and cancel requests until the client sends its StartupMessage.
func (s *session) readStartupParameters() (map[string]string, error) {
	source, err := s.acceptDirectTLS()
	if err != nil {
		return nil, err
	}
	for {
		code, body, err := wire.ReadStartupPacket(source)
		switch {
		case err != nil:
		case code == cancelRequestCode:
			s.service.handleCancelRequest(s.ctx, body)
			err = io.EOF
		case code == tlsRequestCode && !s.isEncrypted():
			_, err = s.client.Write([]byte{'S'})
			source = s.startTLS(&s.socket)
		case code == gssRequestCode:
			_, err = s.client.Write([]byte{'N'})
		case code>>16 == 3:
			return s.negotiateProtocol(code, body)
		default:
			err = protocol.NewFatalError(pgerrcode.FeatureNotSupported,
				"unsupported frontend protocol %d.%d: the gateway supports 3.0", code>>16, code&0xffff)
		}
		if err != nil {
			return nil, err
		}
	}
}

// negotiateProtocol decodes a StartupMessage, and declines later minor versions and protocol options.
func (s *session) negotiateProtocol(version uint32, body []byte) (map[string]string, error) {
	binary.BigEndian.PutUint32(body, pgproto3.ProtocolVersion30)
	var startup pgproto3.StartupMessage
	if err := startup.Decode(body); err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	response := &pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30}
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			response.UnrecognizedOptions = append(response.UnrecognizedOptions, name)
			delete(startup.Parameters, name)
		}
	}
	if version == pgproto3.ProtocolVersion30 && len(response.UnrecognizedOptions) == 0 {
		return startup.Parameters, nil
	}
	return startup.Parameters, s.sendMessages(response)
}

// applyStartupParameters initializes the session's settings, and returns profile.parameters.
func (s *session) applyStartupParameters(parameters map[string]string) (string, error) {
	serverParameters := url.Values{}
	for name, value := range parameters {
		switch name {
		case "user", "database":
		case applicationNameSetting:
			s.applicationName = strings.ToValidUTF8(value, "?")
			if !s.isPooled {
				serverParameters.Set(name, value)
			}
		case "replication":
			if !slices.Contains([]string{"off", "false", "f", "no", "n", "0"}, strings.ToLower(value)) {
				return "", protocol.NewFatalError(pgerrcode.FeatureNotSupported,
					"the gateway does not serve replication connections; connect to PostgreSQL directly")
			}
		default:
			serverParameters.Set(name, value)
		}
	}
	s.settings = newStartupSettings(parameters)
	s.machine, s.observations.settingNames = protocol.NewMachine(), map[string]bool{}
	if s.isPooled {
		s.machine.KeptApplicationName = s.applicationName
	}
	return serverParameters.Encode(), nil
}

// sendGreeting completes the login with the connection that the server has accepted for it.
func (s *session) sendGreeting(opened *server) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.profile, s.report, s.types.route, s.key.ProcessID =
		opened.profile, opened.getParameterReport(), opened.route, opened.Key.ProcessID
	s.poolKey, s.origin, s.identity = s.profile, opened.Origin, opened.Origin.Identity
	defaults := s.origin.GetDefaults()
	for _, name := range []string{maxStalenessSetting, minPositionSetting} {
		s.settings.values[name] = defaults[name]
	}
	s.observations.hasBackslashEscapes = opened.Parameters["standard_conforming_strings"] == "off"
	s.observations.clientEncoding = opened.Parameters["client_encoding"]
	s.machine.Statements.RecordSettings(opened.Parameters)
	greeting := slices.Concat(wire.AppendMessages(nil, &pgproto3.AuthenticationOk{}), opened.Notices,
		[]byte(s.report.Value()))
	if s.isPooled {
		s.key.ProcessID |= virtualProcessIDBit
		if s.origin.HasLoginTrigger {
			s.updatePoolKeyLocked()
			opened.poolKey.Store(s.poolKey)
		} else {
			s.settings.sql = s.parseSettings(nil, settingNames{}, opened.route).sql
		}
		greeting = wire.AppendMessages(greeting, &pgproto3.ParameterStatus{
			Name: applicationNameSetting, Value: s.applicationName,
		})
		opened.route.transactions.AddIdle(s.poolKey, opened)
	} else {
		s.server = opened
		opened.setOwner(s)
		if opened.isClosed.Load() {
			return errServerLost
		}
	}
	s.endpoint.setLoggedIn(s, true)
	s.writeToClientLocked(wire.AppendMessages(greeting, &s.key, &pgproto3.ReadyForQuery{TxStatus: wire.StatusIdle}))
	return s.getCauseLocked()
}

func (s *session) isEncrypted() bool { return s.client != net.Conn(&s.socket) }

func (s *session) isLoopback() bool { return getIPAddress(s.socket.RemoteAddr()).IsLoopback() }

func (s *Service) findEndpoint(database string, kind endpointKind) (*endpoint, error) {
	for _, candidate := range s.shards {
		switch {
		case candidate.database != database:
		case kind == readEndpoint:
			return candidate.read, nil
		default:
			return candidate.primary, nil
		}
	}
	return nil, protocol.NewFatalError(pgerrcode.InvalidCatalogName,
		"database %q does not exist: no entry of shards in the lagproof configuration has this database", database)
}

func (s *Service) handleCancelRequest(ctx context.Context, body []byte) {
	var request pgproto3.CancelRequest
	if request.Decode(body) != nil {
		return
	}
	if target := s.findSession(request.SecretKey); target != nil {
		target.cancelStatement(ctx, request.ProcessID)
	}
}
