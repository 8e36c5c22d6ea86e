package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/dialect"
)

// ErrNotStandby reports a server that is not in recovery.
var ErrNotStandby = errors.New("the server is not a standby")

// listHosts returns one entry for each host and TLS mode of config.
func listHosts(config *pgconn.Config) []*pgconn.FallbackConfig {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	return append([]*pgconn.FallbackConfig{first}, config.Fallbacks...)
}

// SplitByHost returns a copy of config for each of its addresses, in order. Each has the TLS modes of its
// address as Fallbacks, and no ValidateConnect, so that it also accepts a standby.
func SplitByHost(config *pgx.ConnConfig) (configs []*pgx.ConnConfig) {
	for _, entry := range listHosts(&config.Config) {
		hasAddress := func(known *pgx.ConnConfig) bool { return known.Host == entry.Host && known.Port == entry.Port }
		if slices.ContainsFunc(configs, hasAddress) {
			continue
		}
		// pgx finds the client certificate by the TLSConfig pointer, so single must keep its own.
		single := config.Copy()
		setHosts(&single.Config, slices.DeleteFunc(listHosts(&single.Config), func(other *pgconn.FallbackConfig) bool {
			return formatAddress(other) != formatAddress(entry)
		}))
		single.ValidateConnect = nil
		configs = append(configs, single)
	}
	return configs
}

func setHosts(config *pgconn.Config, hosts []*pgconn.FallbackConfig) {
	config.Host, config.Port, config.TLSConfig, config.Fallbacks =
		hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
}

func formatAddress(host *pgconn.FallbackConfig) string {
	return net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port)))
}

// ListAddresses returns the hosts of database as HOST:PORT, in sorted order.
func ListAddresses(database Database) (addresses []string, err error) {
	config, err := ParseConfig(database, "")
	if err != nil {
		return nil, err
	}
	for _, host := range listHosts(&config.Config) {
		addresses = append(addresses, formatAddress(host))
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), nil
}

// ConnectToStandby opens a connection to one of ListAddresses. It returns ErrNotStandby for a primary.
func ConnectToStandby(ctx context.Context, database Database, address, component string) (*pgx.Conn, error) {
	config, err := parseStandbyConfig(database, address, component)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config.ConnConfig)
}

// ConnectToStandbyWALSender is ConnectToStandby for the commands of logical replication.
func ConnectToStandbyWALSender(ctx context.Context, database Database, address, component string) (*pgconn.PgConn, error) {
	config, err := parseStandbyConfig(database, address, component)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.RuntimeParams["replication"] = "database"
	return pgconn.ConnectConfig(ctx, &config.ConnConfig.Config)
}

// ConnectToFirstStandby is ConnectToStandby for the first host in the connection string.
func ConnectToFirstStandby(ctx context.Context, database Database, component string) (*pgx.Conn, error) {
	config, err := pgconn.ParseConfig(database.DSN)
	if err != nil {
		return nil, redactParseError(err)
	}
	return ConnectToStandby(ctx, database, formatAddress(listHosts(config)[0]), component)
}

// NewStandbyPool is NewPool for the connections of ConnectToStandby.
func NewStandbyPool(database Database, address, component string, maxConnections int) (*pgxpool.Pool, error) {
	config, err := parseStandbyConfig(database, address, component)
	if err != nil {
		return nil, err
	}
	return newPool(config, maxConnections)
}

func parseStandbyConfig(database Database, address, component string) (*pgxpool.Config, error) {
	poolConfig, err := ParsePoolConfig(database, component)
	if err != nil {
		return nil, err
	}
	config := &poolConfig.ConnConfig.Config
	hosts := slices.DeleteFunc(listHosts(config), func(host *pgconn.FallbackConfig) bool {
		return formatAddress(host) != address
	})
	if len(hosts) == 0 {
		return nil, fmt.Errorf("the connection string does not list address %s", address)
	}
	setHosts(config, hosts)
	config.ValidateConnect = nil
	config.AfterConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		if isStandby, err := dialect.IsStandby(ctx, connection); !isStandby {
			return cmp.Or(err, ErrNotStandby)
		}
		if err := checkIdentity(ctx, connection, database.ExpectedIdentity); err != nil {
			return err
		}
		if database.OnConnect != nil {
			database.OnConnect(connection, address)
		}
		return PrepareSession(ctx, connection)
	}
	return poolConfig, nil
}
