package gateway

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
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
	parameters, err := s.readStartupParameters(s.ctx, s.service)
	if err != nil {
		return err
	}
	s.reader.Reset(s.stream, s.inputBuffer[:], wire.Limits{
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

func (s *Service) findEndpoint(database string, kind endpointKind) (*endpoint, error) {
	// The name of a shard also selects it, unless that is another shard's database.
	isDatabase := slices.ContainsFunc(s.shards, func(candidate *shard) bool { return candidate.database == database })
	for _, candidate := range s.shards {
		switch {
		case candidate.database != database && (isDatabase || candidate.name != database):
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
