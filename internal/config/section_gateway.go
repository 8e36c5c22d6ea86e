package config

import (
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// Values of Gateway.PoolMode.
const (
	// PoolModeSession gives each client a server connection of its own.
	PoolModeSession = "session"
	// PoolModeTransaction shares server connections between transactions.
	PoolModeTransaction = "transaction"
)

// Gateway configures the gateways.
type Gateway struct {
	// PoolMode is PoolModeSession or PoolModeTransaction.
	PoolMode string `yaml:"pool_mode" validate:"oneof=session transaction"`
	// PoolSize is the number of concurrent transactions that one gateway runs on one copy in transaction mode.
	PoolSize int `yaml:"pool_size" validate:"positive"`
	// MaxClients is the number of client connections that one gateway accepts.
	MaxClients int `yaml:"max_clients" validate:"positive"`
	// MaxPinnedSessions and MaxPreparedStatements have no effect. Existing configuration files contain them.
	MaxPinnedSessions     int `yaml:"max_pinned_sessions,omitempty"`
	MaxPreparedStatements int `yaml:"max_prepared_statements,omitempty"`
	// CustomSettings names further custom settings that follow a session to another server connection.
	CustomSettings []string `yaml:"custom_settings,omitempty"`
	// StatelessLibraries names further server libraries that keep no client's data, so that transaction mode may share
	// the connections of a database that has them.
	StatelessLibraries []string `yaml:"stateless_libraries,omitempty"`
	// AllowedNetworks, unless empty, replaces pg_hba.conf as the list of client addresses, in CIDR notation.
	AllowedNetworks []string `yaml:"allowed_networks,omitempty"`
	// QueueTimeout is how long a transaction waits for a server connection, during a failover too.
	QueueTimeout time.Duration `yaml:"queue_timeout" validate:"positive"`
	// DrainTimeout is how long a gateway that shuts down waits for open transactions.
	DrainTimeout time.Duration `yaml:"drain_timeout" validate:"positive"`
	// MaxStaleness is the default of the session setting lagproof.max_staleness on read endpoints.
	MaxStaleness time.Duration `yaml:"max_staleness" validate:"positive"`
	// ReadTimeout is how long a read endpoint waits for its copy to become recent enough.
	ReadTimeout time.Duration `yaml:"read_timeout" validate:"positive"`
	// RequireTLS says which clients must use TLS: remote (all but loopback), always or never.
	RequireTLS string `yaml:"require_tls" validate:"oneof=remote always never"`
	// CertificateFile is the PEM certificate chain shown to clients. The default is the node's certificate.
	CertificateFile string `yaml:"certificate_file,omitempty"`
	// KeyFile is the PEM private key of CertificateFile.
	KeyFile string `yaml:"key_file,omitempty"`
}

func newDefaultGateway() Gateway {
	return Gateway{
		PoolMode:     PoolModeSession,
		PoolSize:     32,
		MaxClients:   16000,
		QueueTimeout: time.Minute,
		DrainTimeout: 10 * time.Second,
		MaxStaleness: 10 * time.Second,
		ReadTimeout:  5 * time.Second,
		RequireTLS:   "remote",
	}
}

func (g Gateway) validateNetworks(problems *problemList) {
	for index, network := range g.AllowedNetworks {
		if _, err := netip.ParsePrefix(network); err != nil {
			problems.addf(fmt.Sprintf("gateway.allowed_networks[%d]", index),
				"expected a network such as 10.0.0.0/8, found %q", network)
		}
	}
}

// IsAllowed reports whether AllowedNetworks contains address.
func (g Gateway) IsAllowed(address netip.Addr) bool {
	return slices.ContainsFunc(g.AllowedNetworks, func(network string) bool {
		prefix, err := netip.ParsePrefix(network)
		return err == nil && prefix.Contains(address)
	})
}
