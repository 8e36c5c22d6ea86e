// Package postgres opens lagproof's own connections, with the session settings
// that make the text form of every value identical on every server.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/dialect"
)

// ApplicationNamePrefix starts the application_name of every connection that this package opens.
const ApplicationNamePrefix = "lagproof "

const connectTimeout = 3 * time.Second

var sslPasswordPattern = regexp.MustCompile(`(^|[\s?&])sslpassword\s*=`)

var fixedSettings = map[string]string{
	"client_encoding":             "UTF8",
	"datestyle":                   "ISO, YMD",
	"intervalstyle":               "postgres",
	"timezone":                    "UTC",
	"extra_float_digits":          "3",
	"bytea_output":                "hex",
	"lc_monetary":                 "C",
	"xmloption":                   "content",
	"array_nulls":                 "on",
	"search_path":                 "pg_catalog, pg_temp",
	"quote_all_identifiers":       "off",
	"standard_conforming_strings": "on",
	"row_security":                "off",

	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"statement_timeout":                   "0",
	"lock_timeout":                        "0",
	"idle_in_transaction_session_timeout": "0",
	"jit":                                 "off",

	// The server ends the session of a node that lost power, which releases its locks and slot.
	"tcp_keepalives_idle":     "5",
	"tcp_keepalives_interval": "2",
	"tcp_keepalives_count":    "5",

	// The fence exempts a session only if it has this setting and lagproof's role, because the
	// application may connect as the same role.
	"lagproof.agent": "on",
}

// ParseConfig returns the configuration of a connection to whichever host of database is not a standby.
// The component, such as "apply", appears in application_name.
func ParseConfig(database Database, component string) (*pgx.ConnConfig, error) {
	poolConfig, err := ParsePoolConfig(database, component)
	if err != nil {
		return nil, err
	}
	return poolConfig.ConnConfig, nil
}

// ParsePoolConfig is ParseConfig for a pool.
func ParsePoolConfig(database Database, component string) (*pgxpool.Config, error) {
	if strings.HasPrefix(database.DSN, "jdbc:") {
		// pgx would take the URL for the name of a setting, and connect to the default server.
		return nil, errors.New(
			"invalid connection string: expected postgres://USER@HOST/DATABASE or keyword=value pairs, " +
				"found a JDBC URL",
		)
	}
	if sslPasswordPattern.MatchString(database.DSN) {
		return nil, errors.New(
			"invalid connection string: sslpassword would appear in the arguments of pg_dump; " +
				"put it in a connection service file and use service=NAME",
		)
	}
	poolConfig, err := pgxpool.ParseConfig(database.DSN)
	if err != nil {
		return nil, redactParseError(err)
	}
	config := poolConfig.ConnConfig
	config.AfterNetConnect = newPasswordReloader(database.DSN, config.User, config.Password)
	// pgx would send libpq's keepalives parameters to the server. The dialer below has its own.
	maps.DeleteFunc(config.RuntimeParams, func(name, _ string) bool {
		return fixedSettings[strings.ToLower(name)] != "" || strings.HasPrefix(name, "keepalives")
	})
	maps.Copy(config.RuntimeParams, fixedSettings)
	config.RuntimeParams["application_name"] = ApplicationNamePrefix + component
	config.LookupFunc, config.OnNotice = primaryHistory.lookupHost, database.OnNotice
	config.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		if err := primaryHistory.validatePrimary(ctx, connection); err != nil {
			return err
		}
		if err := checkIdentity(ctx, connection, database.ExpectedIdentity); err != nil {
			return err
		}
		if database.OnConnect != nil {
			database.OnConnect(connection, "")
		}
		// A replication connection runs no DDL, and needs UTF8 for as long as pgx formats its queries.
		if config.RuntimeParams["replication"] != "" {
			return connection.Exec(ctx, disableTimeoutsSQL).Close()
		}
		if err := PrepareSession(ctx, connection); err != nil || database.Prepare == nil {
			return err
		}
		return database.Prepare(ctx, connection)
	}
	primaryHistory.sortHosts(&config.Config)
	poolConfig.BeforeConnect = func(_ context.Context, config *pgx.ConnConfig) error {
		primaryHistory.sortHosts(&config.Config)
		config.DialFunc = deposedServers.abortDialsAtDeposal(config.DialFunc)
		return nil
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	config.ConnectTimeout = max(config.ConnectTimeout, database.MinConnectTimeout)
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 5},
	}
	config.DialFunc = deposedServers.trackSockets(dialer.DialContext)
	return poolConfig, nil
}

// redactParseError omits the whole connection string, because pgx's redaction misses some forms of a password.
func redactParseError(err error) error {
	if parseError, isFound := errors.AsType[*pgconn.ParseConfigError](err); isFound {
		parseError.ConnString = "..."
	}
	return fmt.Errorf("invalid connection string: %w", err)
}

// newPasswordReloader returns an AfterNetConnect hook that reads the password file and the service file again for each
// connection, as libpq does. It skips a configuration whose caller has replaced the credentials.
func newPasswordReloader(dsn, user, password string) func(context.Context, *pgconn.Config, net.Conn) (net.Conn, error) {
	return func(_ context.Context, config *pgconn.Config, connection net.Conn) (net.Conn, error) {
		if config.User != user || config.Password != password {
			return connection, nil
		}
		current, err := pgconn.ParseConfig(dsn)
		if err != nil {
			return connection, redactParseError(err)
		}
		config.Password = current.Password
		return connection, nil
	}
}

// disableTimeoutsSQL has the settings that cannot be startup parameters, because some supported versions lack them.
const disableTimeoutsSQL = `
	SELECT set_config(name, '0', false) FROM unnest('{transaction_timeout,idle_session_timeout}'::text[]) AS name
	WHERE current_setting(name, true) <> '0';`

// liftDatabaseLimitsSQL removes a limit on temporary files that the database sets for its applications, and that would
// fail every large index build. One of the server protects its disk, and one of lagproof's role is meant for lagproof.
const liftDatabaseLimitsSQL = `
	SELECT set_config(name, '-1', false) FROM pg_settings
	WHERE current_setting('temp_file_limit') <> '-1' AND name = 'temp_file_limit' AND source = 'database'
		AND has_parameter_privilege(name, 'SET');`

// PrepareSession makes the settings that cannot be startup parameters. RESET ALL undoes them.
func PrepareSession(ctx context.Context, connection *pgconn.PgConn) error {
	// The replica role keeps the application's event triggers from firing for lagproof's DDL. check reports a role
	// that lacks the privilege.
	sql := disableTimeoutsSQL + dialect.GetVersion(connection).Adapt(liftDatabaseLimitsSQL) + "SET session_replication_role = replica"
	err := connection.Exec(ctx, sql).Close()
	if err != nil && GetSQLState(err) != pgerrcode.InsufficientPrivilege {
		return err
	}
	return AllowAnyBytes(ctx, connection)
}

// AllowAnyBytes lets a session on a SQL_ASCII database exchange text that is not UTF-8. Such a server converts
// nothing, but validates text against client_encoding.
func AllowAnyBytes(ctx context.Context, connection *pgconn.PgConn) error {
	if connection.ParameterStatus("server_encoding") != "SQL_ASCII" {
		return nil
	}
	return connection.Exec(ctx, "SET client_encoding = 'SQL_ASCII'").Close()
}

// Connect opens one connection.
func Connect(ctx context.Context, database Database, component string) (*pgx.Conn, error) {
	config, err := ParseConfig(database, component)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config)
}

// NewPool returns a pool that connects on demand and closes idle connections. It performs no I/O.
func NewPool(database Database, component string, maxConnections int) (*pgxpool.Pool, error) {
	config, err := ParsePoolConfig(database, component)
	if err != nil {
		return nil, err
	}
	return newPool(config, maxConnections)
}

func newPool(config *pgxpool.Config, maxConnections int) (*pgxpool.Pool, error) {
	config.MaxConns = int32(maxConnections)
	config.MaxConnIdleTime = time.Minute
	return pgxpool.NewWithConfig(context.Background(), config)
}

// Close closes a *pgx.Conn or *pgconn.PgConn within a bounded time, also after its context has ended.
func Close(connection interface{ Close(context.Context) error }) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = connection.Close(ctx)
	// After a cancelled call, pgx keeps the socket open for up to 15 s. A backend that has received only a part of a
	// message would wait for the rest, and hold its locks, until then.
	switch closed := connection.(type) {
	case *pgx.Conn:
		_ = closed.PgConn().Conn().Close()
	case *pgconn.PgConn:
		_ = closed.Conn().Close()
	}
}

// Querier is satisfied by *pgx.Conn, pgx.Tx and *pgxpool.Pool.
type Querier interface {
	Exec(ctx context.Context, sql string, arguments ...any) (pgconn.CommandTag, error)
	Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// GetSQLState returns the SQLSTATE of a server error, or "" for any other error.
func GetSQLState(err error) string {
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound {
		return serverError.Code
	}
	return ""
}

// QuoteIdentifier quotes one identifier.
func QuoteIdentifier(identifier string) string {
	return pgx.Identifier{identifier}.Sanitize()
}

// QuoteLiteral quotes a string for statements that take no parameters.
func QuoteLiteral(text string) string {
	quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
	if strings.Contains(text, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}
