package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// connectTimeout bounds one login or cancel request.
	connectTimeout = 10 * time.Second
	// maxConcurrentLogins lets the first connections to a busy server finish early, after a failover.
	maxConcurrentLogins = 64
)

var errTLSRefused = errors.New("the server refused TLS")

var serverLimits = wire.Limits{
	BufferSize:      16 << 10,
	StreamedTypes:   string([]byte{wire.DataRow, wire.CopyData}),
	MaxBufferedSize: wire.MaxMessageSize,
}

// Connection is a server connection under a client's role.
type Connection struct {
	io.Writer
	Reader *wire.Reader
	// Parameters holds the ParameterStatus values that the server reported at startup.
	Parameters map[string]string
	Key        pgproto3.BackendKeyData
	Origin     Origin
	// Notices holds the NoticeResponse messages of the login.
	Notices []byte

	// Socket is below any TLS layer, whose Close can block.
	Socket *socket.Conn
	run    serverRun
	// tlsConfig is nil for a plaintext connection.
	tlsConfig *tls.Config
	source    *Copy
	peer      *socket.Conn
	// hasPassedAccessRules is set once the server has begun the authentication.
	hasPassedAccessRules bool

	isObsolete atomic.Bool
}

// IsObsolete reports whether the gateway has left the connection's server, and is closing the connection.
func (c *Connection) IsObsolete() bool { return c.isObsolete.Load() }

// Connect logs in to the current primary server of the copy, once that satisfies requirement. A refused
// login is a *LoginError.
func (c *Copy) Connect(ctx context.Context, login Login, requirement Requirement) (*Connection, error) {
	var verified *monitor
	err := c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		verified = current
		return c.admitServer(ctx, current, requirement)
	})
	if err != nil {
		return nil, err
	}
	connection, loginErr := c.openConnection(ctx, verified, login)
	// The check also follows a failed login, which may be the first sign of a failover.
	connectedAt := time.Now()
	checkErr := c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		if current.run != verified.run {
			return errors.New("the server restarted or failed over during the login")
		}
		if errors.Is(loginErr, errOtherServer) {
			postgres.Close(current.connection)
			return loginErr
		}
		// A new monitor of the same run may follow crash recovery.
		if err := c.admitServer(ctx, current, requirement); err != nil {
			return err
		}
		return current.checkSince(ctx, connectedAt)
	})
	if checkErr == nil {
		return connection, loginErr
	}
	if connection != nil {
		connection.Close()
	}
	return nil, checkErr
}

func (c *Copy) openConnection(ctx context.Context, verified *monitor, login Login) (*Connection, error) {
	if login.IsMigrationRole {
		// The password file may have changed since the copy was created.
		config, err := postgres.ParseConfig(postgres.Database{DSN: c.dsn}, "gateway")
		if err != nil {
			return nil, err
		}
		login.Password = config.Password
	}
	connection := &Connection{
		run: verified.run, tlsConfig: verified.tlsConfig, source: c, peer: login.Peer, Parameters: map[string]string{},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.registerConnection(connection, cancel)
	err := c.loginSlots.Acquire(ctx, 1)
	if err == nil {
		defer c.loginSlots.Release(1)
		err = connection.logInWithFallback(ctx, login)
	}
	if err != nil {
		c.removeConnection(connection)
		return nil, fmt.Errorf("log in to %s: %w", verified.run.host.address, err)
	}
	c.registerConnection(connection, connection.Close)
	return connection, nil
}

// logInWithFallback tries the other mode of sslmode=prefer or allow if the server refuses that of c.tlsConfig, as it
// can after a reload or for another role than the monitor's.
func (c *Connection) logInWithFallback(ctx context.Context, login Login) error {
	tryLogin := func() (err error) {
		c.Socket, err = c.runExchange(ctx, func(stream net.Conn) error {
			c.Writer, c.Reader = stream, wire.NewReader(stream, serverLimits)
			return c.logIn(login, c.source.config.Database)
		})
		return err
	}
	err, listed := tryLogin(), c.run.host
	refusal, isRefusal := errors.AsType[*LoginError](err)
	isRuleMissing := isRefusal && refusal.Code == pgerrcode.InvalidAuthorizationSpecification && !c.hasPassedAccessRules
	if !isRuleMissing && !errors.Is(err, errTLSRefused) || listed.tlsConfig == nil || !listed.allowsPlaintext {
		return err
	}
	if c.tlsConfig == nil {
		c.tlsConfig = listed.tlsConfig
	} else {
		c.tlsConfig = nil
	}
	if fallbackErr := tryLogin(); !errors.Is(fallbackErr, errTLSRefused) {
		return fallbackErr
	}
	return err
}

func (c *Copy) registerConnection(connection *Connection, closeConnection func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections[connection] = closeConnection
}

func (c *Copy) removeConnection(connection *Connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.connections, connection)
}

// runExchange opens a socket to the connection's host, calls exchange under connectTimeout, and returns the socket.
func (c *Connection) runExchange(ctx context.Context, exchange func(stream net.Conn) error) (*socket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	dialed, err := c.source.dial(ctx, c.run.host.network, c.run.host.address)
	if err != nil {
		return nil, err
	}
	wrapped := &socket.Conn{}
	if err := wrapped.OpenBeside(dialed, socket.Server, c.peer); err != nil {
		return nil, errors.Join(err, wrapped.Close())
	}
	// On every error path, the deferred cancel closes the socket.
	keepOpen := context.AfterFunc(ctx, func() { _ = wrapped.Close() })
	var stream net.Conn = wrapped
	if c.tlsConfig != nil {
		if stream, err = requestTLS(wrapped, c.tlsConfig); err != nil {
			return nil, err
		}
	}
	if err := exchange(stream); err != nil || !keepOpen() {
		return nil, errors.Join(ctx.Err(), err)
	}
	return wrapped, nil
}

func requestTLS(plaintext net.Conn, config *tls.Config) (net.Conn, error) {
	if _, err := plaintext.Write(wire.AppendMessages(nil, &pgproto3.SSLRequest{})); err != nil {
		return nil, err
	}
	var response [1]byte
	if _, err := io.ReadFull(plaintext, response[:]); err != nil {
		return nil, err
	}
	if response[0] != 'S' {
		return nil, errTLSRefused
	}
	return tls.Client(plaintext, config), nil
}

// Serve calls handleInput after each read into Reader, until either fails.
func (c *Connection) Serve(handleInput func() error) error {
	return c.Socket.Serve(socket.HandlerFunc(func() error {
		if err := c.Reader.Fill(); err != nil {
			return err
		}
		return handleInput()
	}))
}

// CancelQuery asks the server to cancel the running statement, and waits until it has signalled the backend.
func (c *Connection) CancelQuery(ctx context.Context) error {
	canceller, err := c.runExchange(ctx, func(stream net.Conn) error {
		_, err := stream.Write(wire.AppendMessages(nil, &pgproto3.CancelRequest{
			ProcessID: c.Key.ProcessID, SecretKey: c.Key.SecretKey,
		}))
		if err == nil {
			// The only response is the end of the connection.
			_, _ = io.Copy(io.Discard, stream)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("send cancel request to %s: %w", c.run.host.address, err)
	}
	return canceller.Close()
}

// Close closes the socket without blocking. It is idempotent.
func (c *Connection) Close() {
	_ = c.Socket.Close()
	c.source.removeConnection(c)
}
