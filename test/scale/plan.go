package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	firstPort     = 7000
	standbySuffix = "-standby"
	sourceSite    = devcluster.SourceSite
	targetSite    = "cloud-a"
	// readSite has a gateway through which the steps measure the pauses of regional reads.
	readSite = "cloud-b"
	// applicationRole is the role of the load; the nodes connect as the superuser.
	applicationRole = "terminal"
)

// plan is the content of the plan file, with the layout that follows from it.
type plan struct {
	ShardCount int `yaml:"shards"`
	// DatabaseHosts is keyed by SITE and, for onprem and cloud-a, by SITE-standby.
	DatabaseHosts map[string]hostList `yaml:"database_hosts"`
	// NodeHosts maps a database host to another host that runs its agents and log stores.
	NodeHosts map[string]string `yaml:"node_hosts"`
	// ClientHosts are in the source site. Each runs a gateway and a share of the load.
	ClientHosts hostList `yaml:"client_hosts"`
	// CoordinatorHosts has one host in each of the first three sites.
	CoordinatorHosts []string `yaml:"coordinator_hosts"`
	// LostHosts are the hosts of source primaries that the operator destroys in the step failover.
	LostHosts []string `yaml:"lost_hosts"`
	// SeededSite, if set, starts with the source's initial rows and is adopted instead of copied.
	SeededSite string `yaml:"seeded_site"`
	// UpgradedVersion is the version of the binary that the operator installs in the step upgrade.
	UpgradedVersion string `yaml:"upgraded_version"`
	DataDirectory   string `yaml:"data_directory"`
	Password        string `yaml:"password"`
	// ShipmentCount and DocumentCount are per shard. Without shipments the source has no tables.
	ShipmentCount    int     `yaml:"shipments"`
	DocumentCount    int     `yaml:"documents"`
	ChangesPerSecond float64 `yaml:"changes_per_second"`
	ConnectionCount  int     `yaml:"connections"`
	// Terminals, if set, replaces the freight sample with the schema and the traffic of terminals.go.
	Terminals *terminalWorkload `yaml:"terminals"`
	// MemoryLimits maps a key of DatabaseHosts to the memory that those hosts may use.
	MemoryLimits map[string]config.ByteSize `yaml:"memory_limits"`
	// ScansPerTransaction sets the size of a transaction; a scan is a little over two changes.
	ScansPerTransaction int `yaml:"scans_per_transaction"`
	// BacklogChangeCount is the backlog of each shard in the step throughput.
	BacklogChangeCount int `yaml:"backlog_changes"`
	// HotFactor is the load of shard0 relative to that of any other shard.
	HotFactor        float64           `yaml:"hot_factor"`
	PostgresSettings map[string]string `yaml:"postgres_settings"`
	InitdbArguments  []string          `yaml:"initdb_arguments"`
	ConfigOverrides  []string          `yaml:"set"`

	configPath, outputDirectory string
	config                      *config.Config
	copies                      []databaseCopy
	nextPort                    int
	isRerun                     bool
	stepTimeout                 time.Duration
}

// databaseCopy is one shard at one site: its initial primary server, then its standby if it has one.
type databaseCopy struct {
	site       string
	shardIndex int
	servers    []*pgserver.Server
}

func (c databaseCopy) listAddresses() (addresses []string) {
	for _, server := range c.servers {
		addresses = append(addresses, server.Address())
	}
	return addresses
}

func (c databaseCopy) getDSN() string {
	return pgserver.FormatDSN(pgserver.Superuser, c.servers[0].Config().Password, devcluster.Database, c.listAddresses()...) +
		"&connect_timeout=5"
}

func (c databaseCopy) String() string { return getShardName(c.shardIndex) + " at " + c.site }

func getShardName(shardIndex int) string { return "shard" + strconv.Itoa(shardIndex) }

func loadPlan(path, outputDirectory string) (*plan, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := &plan{
		configPath: filepath.Join(filepath.Dir(path), devcluster.ConfigFileName), outputDirectory: outputDirectory,
		nextPort: firstPort,
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(p); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if p.ShardCount < 1 || p.HotFactor <= 0 || p.ScansPerTransaction < 1 || len(p.ClientHosts) == 0 ||
		len(p.CoordinatorHosts) != 3 || p.Password == "" || !filepath.IsAbs(p.DataDirectory) {
		return nil, fmt.Errorf(
			"%s: expected shards, hot_factor, scans_per_transaction, client_hosts, three coordinator_hosts, "+
				"a password and an absolute data_directory",
			path,
		)
	}
	for _, lostHost := range p.LostHosts {
		if !slices.Contains(p.DatabaseHosts[sourceSite], lostHost) {
			return nil, fmt.Errorf("%s: lost_hosts lists %q, which is no host of %s", path, lostHost, sourceSite)
		}
	}
	if p.SeededSite != "" && !slices.Contains(devcluster.Sites[1:], p.SeededSite) {
		return nil, fmt.Errorf("%s: seeded_site is %q; expected one of %v", path, p.SeededSite, devcluster.Sites[1:])
	}
	if p.Terminals != nil && p.ScansPerTransaction != 1 {
		return nil, fmt.Errorf("%s: scans_per_transaction is %d; expected 1 with terminals", path, p.ScansPerTransaction)
	}
	for key := range p.MemoryLimits {
		if p.DatabaseHosts[key] == nil {
			return nil, fmt.Errorf("%s: memory_limits lists %q, which is no key of database_hosts", path, key)
		}
	}
	return p, p.buildLayout()
}

func (p *plan) buildLayout() error {
	p.config = config.NewDefault()
	p.config.SourceSite = sourceSite
	for shardIndex := range p.ShardCount {
		shard := config.Shard{Name: getShardName(shardIndex), Copies: map[string]string{}}
		for _, site := range devcluster.Sites {
			if err := p.addCopy(shardIndex, site); err != nil {
				return err
			}
			shard.Copies[site] = p.getCopy(shardIndex, site).getDSN()
		}
		p.config.Shards = append(p.config.Shards, shard)
	}
	for _, site := range devcluster.Sites {
		p.config.Sites = append(p.config.Sites, config.Site{Name: site})
	}
	for index, host := range p.CoordinatorHosts {
		site := devcluster.Sites[index]
		p.addNode(site+"-coordinator", site, host, config.RoleCoordinator).EtcdPeerAddress = p.newAddress(host)
	}
	for index, host := range p.ClientHosts {
		p.addNode(fmt.Sprintf("gateway-%d", index), sourceSite,
			host, config.RoleGateway).GatewayAddress = p.newAddress(host)
	}
	readHost := p.DatabaseHosts[readSite][0]
	readGateway := p.addNode(readSite+"-gateway", readSite, readHost, config.RoleGateway)
	readGateway.GatewayAddress, readGateway.ReadAddress = p.newAddress(readHost), p.newAddress(readHost)
	for _, assignment := range p.ConfigOverrides {
		if err := p.config.Set(assignment); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) addCopy(shardIndex int, site string) error {
	added := databaseCopy{site: site, shardIndex: shardIndex}
	suffixes := []string{""}
	if slices.Contains(devcluster.SitesWithStandby, site) {
		suffixes = append(suffixes, standbySuffix)
	}
	roles := []config.Role{config.RoleAgent, config.RoleLogStore}
	for serverIndex, suffix := range suffixes {
		hosts := p.DatabaseHosts[site+suffix]
		if len(hosts) == 0 {
			return fmt.Errorf("database_hosts lists no host for %s", site+suffix)
		}
		// The hot shard has the first host to itself, and the others fill the remaining hosts in order.
		// The last host has the remainder.
		host := hosts[0]
		if shardIndex > 0 && len(hosts) > 1 {
			shardsPerHost := (p.ShardCount-2)/(len(hosts)-1) + 1
			host = hosts[1+(shardIndex-1)/shardsPerHost]
		}
		node := p.addNode(fmt.Sprintf("%s-%d%s", site, shardIndex, suffix), site, cmp.Or(p.NodeHosts[host], host),
			roles[serverIndex:]...)
		node.Shard = getShardName(shardIndex)
		directory := filepath.Dir(node.DataDirectory)
		added.servers = append(added.servers, pgserver.New(pgserver.Config{
			Host: host, Port: p.allocatePort(), Password: p.Password, Settings: p.PostgresSettings,
			InitdbArguments: p.InitdbArguments,
			DataDirectory:   filepath.Join(directory, "postgres"), LogPath: filepath.Join(directory, "postgres.log"),
		}))
	}
	p.copies = append(p.copies, added)
	return nil
}

// addNode returns a pointer that is valid until the next call.
func (p *plan) addNode(name, site, host string, roles ...config.Role) *config.Node {
	p.config.Nodes = append(p.config.Nodes, config.Node{
		Name: name, Site: site, Roles: roles, Address: p.newAddress(host), MonitoringAddress: p.newAddress(host),
		DataDirectory: filepath.Join(p.DataDirectory, name, "node"),
	})
	node := &p.config.Nodes[len(p.config.Nodes)-1]
	if !net.ParseIP(host).IsLoopback() {
		node.ListenHost = "0.0.0.0"
	}
	return node
}

func (p *plan) allocatePort() int {
	p.nextPort++
	return p.nextPort
}

func (p *plan) newAddress(host string) string {
	return net.JoinHostPort(host, strconv.Itoa(p.allocatePort()))
}

func (p *plan) getCopy(shardIndex int, site string) databaseCopy {
	return p.copies[shardIndex*len(devcluster.Sites)+slices.Index(devcluster.Sites, site)]
}

func (p *plan) listCopies(site string) []databaseCopy {
	return slices.DeleteFunc(slices.Clone(p.copies), func(c databaseCopy) bool { return c.site != site })
}

// prepareFiles writes the configuration and certificates beside the plan, for distribution to every host.
func prepareFiles(_ context.Context, p *plan, _ []string) error {
	if err := statefile.WriteEncoded(p.configPath, p.config.Encode); err != nil {
		return err
	}
	saved, err := config.Load(p.configPath)
	if err != nil {
		return err
	}
	return pki.Generate(saved.SecretsDirectory, saved.Nodes)
}
