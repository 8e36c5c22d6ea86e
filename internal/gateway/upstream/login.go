package upstream

import (
	"crypto/md5"
	"errors"
	"fmt"
	"maps"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// CleartextRequired ends the message of a *LoginError if the server wants the password of a client that used SCRAM.
const CleartextRequired = "the server requires the cleartext password; use scram-sha-256 for the gateway's address in pg_hba.conf"

var errOtherServer = errors.New("the address now leads to another server than the one that was checked")

// Credentials are what the gateway learned from a client's authentication.
type Credentials struct {
	Role string
	// Keys are set if the client used SCRAM, and Password if it sent its password.
	Keys     scram.Keys
	Password string
	// IsVerified is false if only the server can check Password. A login that the server accepts without
	// asking for a password then fails, because it would authenticate the gateway and not the client.
	IsVerified bool
	// IsMigrationRole selects the password of the copy's connection string. That role existed at each site
	// before the migration, so its verifiers differ.
	IsMigrationRole bool
}

// Login describes a server connection.
type Login struct {
	Credentials
	// Parameters are the startup parameters other than user and database.
	Parameters map[string]string
	// Peer is the only client of the connection, or nil.
	Peer *socket.Conn
}

// LoginError is a server's refusal of a login.
type LoginError struct {
	Code    string
	Message string
}

func (e *LoginError) Error() string { return e.Message }

// IsTransient reports whether the server is starting or stopping.
func (e *LoginError) IsTransient() bool { return pgerrcode.IsOperatorIntervention(e.Code) }

// IsOverLimit reports whether the server or the role has too many connections.
func (e *LoginError) IsOverLimit() bool { return pgerrcode.IsInsufficientResources(e.Code) }

// keepaliveOptions free the backend of a connection that the gateway closed while the link was broken. By default it
// would count against max_connections for two hours, and could prevent a cutover.
const keepaliveOptions = "-c tcp_keepalives_idle=30 -c tcp_keepalives_interval=10"

// handshake is the state of one login.
type handshake struct {
	credentials Credentials
	scram       scram.Client
	// wasChallenged is set once the server has asked for a password.
	wasChallenged bool
	// isSignaturePending is set between the start of SCRAM and the server's proof.
	isSignaturePending bool
}

func (c *Connection) logIn(login Login, database string) error {
	parameters := map[string]string{}
	maps.Copy(parameters, login.Parameters)
	parameters["user"], parameters["database"] = login.Role, database
	// The client's own options follow, and so take precedence.
	parameters["options"] = keepaliveOptions + " " + parameters["options"]
	if c.run.version.HasSessionTimeouts() {
		parameters["options"] = "-c client_connection_check_interval=1000 " + parameters["options"]
	}
	frontend := pgproto3.NewFrontend(c.Reader.NewMessageSource(), c)
	frontend.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: parameters})
	state := handshake{credentials: login.Credentials, scram: scram.Client{Password: login.Password, Keys: login.Keys}}
	for {
		if err := frontend.Flush(); err != nil {
			return err
		}
		message, err := frontend.Receive()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			return c.checkServerRun(frontend)
		case *pgproto3.ErrorResponse:
			return &LoginError{message.Code, message.Message}
		case *pgproto3.ParameterStatus:
			c.Parameters[message.Name] = message.Value
		case *pgproto3.BackendKeyData:
			c.Key = *message
		case *pgproto3.NoticeResponse:
			c.Notices = wire.AppendMessages(c.Notices, message)
		default:
			c.hasPassedAccessRules = true
			if err := state.answerRequest(message, frontend); err != nil {
				return &LoginError{
					pgerrcode.InvalidAuthorizationSpecification,
					fmt.Sprintf("cannot authenticate role %q: %v", login.Role, err),
				}
			}
		}
	}
}

// checkServerRun returns errOtherServer unless the connection has reached c.run. It also reads c.Origin.
func (c *Connection) checkServerRun(frontend *pgproto3.Frontend) error {
	frontend.Send(&pgproto3.Query{String: c.run.version.Adapt(originSQL)})
	if err := frontend.Flush(); err != nil {
		return err
	}
	for result := errOtherServer; ; {
		message, err := frontend.Receive()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			if len(message.Values) == originColumnCount && string(message.Values[0]) == c.run.startTime {
				c.Origin, result = parseOrigin(c.source, message.Values[1:])
			}
		case *pgproto3.ErrorResponse:
			return &LoginError{message.Code, message.Message}
		case *pgproto3.ReadyForQuery:
			return result
		}
	}
}

func (h *handshake) answerRequest(request pgproto3.BackendMessage, frontend *pgproto3.Frontend) error {
	if _, isAccepted := request.(*pgproto3.AuthenticationOk); isAccepted {
		if h.isSignaturePending || !h.wasChallenged && !h.credentials.IsVerified {
			return errors.New(
				"the server did not check a password; give the role a SCRAM password, or require one in pg_hba.conf",
			)
		}
		return nil
	}
	h.wasChallenged = true
	if h.credentials.Password == "" && h.credentials.Keys == (scram.Keys{}) {
		return errors.New("the server requires a password")
	}
	switch request := request.(type) {
	case *pgproto3.AuthenticationSASL:
		h.isSignaturePending = true
		frontend.Send(&pgproto3.SASLInitialResponse{AuthMechanism: scram.Mechanism, Data: []byte(h.scram.BuildFirst())})
		return nil
	case *pgproto3.AuthenticationSASLContinue:
		response, err := h.scram.HandleFirst(string(request.Data))
		frontend.Send(&pgproto3.SASLResponse{Data: []byte(response)})
		return err
	case *pgproto3.AuthenticationSASLFinal:
		h.isSignaturePending = false
		return h.scram.HandleFinal(string(request.Data))
	default:
		password, err := h.formatPassword(request)
		frontend.Send(&pgproto3.PasswordMessage{Password: password})
		return err
	}
}

func (h *handshake) formatPassword(request pgproto3.BackendMessage) (string, error) {
	if password := h.credentials.Password; password != "" {
		switch request := request.(type) {
		case *pgproto3.AuthenticationCleartextPassword:
			return password, nil
		case *pgproto3.AuthenticationMD5Password:
			stored := md5.Sum([]byte(password + h.credentials.Role))
			return fmt.Sprintf("md5%x", md5.Sum(fmt.Appendf(nil, "%x%s", stored, request.Salt[:]))), nil
		}
	}
	if _, isCleartext := request.(*pgproto3.AuthenticationCleartextPassword); isCleartext {
		return "", errors.New(CleartextRequired)
	}
	return "", fmt.Errorf("the server sent %T; use scram-sha-256 for the gateway's address in pg_hba.conf", request)
}
