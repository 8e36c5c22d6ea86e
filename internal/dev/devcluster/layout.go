package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

// portPool keeps its reservations, and the first error.
type portPool struct {
	ports []*loopback.Port
	err   error
}

func (p *portPool) reservePort(ctx context.Context) *loopback.Port {
	port, err := loopback.ReservePort(ctx)
	p.ports, p.err = append(p.ports, port), cmp.Or(p.err, err)
	return cmp.Or(port, &loopback.Port{})
}

// planLayout assigns names, ports and directories to every node and server. It starts nothing.
func (c *cluster) planLayout(ctx context.Context) error {
	for _, site := range Sites {
		template, err := c.newServerConfig(ctx, site)
		if err != nil {
			return err
		}
		for shardIndex := range c.options.ShardCount {
			c.addCopy(ctx, site, shardIndex, template)
		}
		c.addNode(ctx, config.Node{
			Name: site + "-gateway", Site: site, Roles: []config.Role{config.RoleGateway},
			GatewayAddress: c.ports.reservePort(ctx).Address(), ReadAddress: c.ports.reservePort(ctx).Address(),
		})
		// The first three coordinator nodes are the members; the fourth replaces one that retires.
		c.addNode(ctx, config.Node{
			Name: site + "-coordinator", Site: site, Roles: []config.Role{config.RoleCoordinator},
			EtcdPeerAddress: net.JoinHostPort(getPeerHost(site), strconv.Itoa(c.ports.reservePort(ctx).Number)),
		})
	}
	return c.ports.err
}

func (c *cluster) newServerConfig(ctx context.Context, site string) (serverConfig pgserver.Config, err error) {
	serverConfig = pgserver.Config{
		Password: c.password, Settings: map[string]string{}, InitdbArguments: c.options.InitdbArguments,
	}
	for _, assignment := range selectSiteValues(c.options.PostgresSettings, site) {
		name, value, _ := strings.Cut(assignment, "=")
		serverConfig.Settings[name] = value
	}
	if c.options.ShouldRecordHistory {
		serverConfig.InheritedSlot = HistorySlot
	}
	if directories := selectSiteValues(c.options.PostgresBinDirectories, site); len(directories) > 0 {
		serverConfig.BinDirectory, err = filepath.Abs(directories[len(directories)-1])
	} else {
		serverConfig.BinDirectory, err = pgserver.FindBinDirectory(ctx)
	}
	return serverConfig, err
}

func (c *cluster) addCopy(ctx context.Context, site string, shardIndex int, serverConfig pgserver.Config) {
	name := fmt.Sprintf("%s-%d", site, shardIndex)
	newServer := func(suffix string) *pgserver.Server {
		serverConfig.Port = c.ports.reservePort(ctx).Number
		serverConfig.DataDirectory = GetNodeDirectory(c.options.Directory, name+suffix)
		serverConfig.LogPath = GetLogPath(c.options.Directory, name+suffix)
		return pgserver.New(serverConfig)
	}
	database := &database{
		name: name, site: site, shardIndex: shardIndex, options: &c.options, passwordVerifier: &c.passwordVerifier,
		servers: []*pgserver.Server{newServer(".postgres-1")},
	}
	c.databases = append(c.databases, database)
	shard := getShardName(shardIndex)
	agent := c.addNode(ctx, config.Node{
		Name: name, Site: site, Shard: shard, Roles: []config.Role{config.RoleAgent, config.RoleLogStore},
	})
	agent.database = database
	if slices.Contains(SitesWithStandby, site) {
		database.servers = append(database.servers, newServer(".postgres-2"))
		mirror := c.addNode(ctx, config.Node{
			Name: name + "-standby", Site: site, Shard: shard, Roles: []config.Role{config.RoleLogStore},
		})
		mirror.database, mirror.hostsStandby = database, true
	}
}

func (c *cluster) addNode(ctx context.Context, nodeConfig config.Node) *node {
	nodeConfig.Address = c.ports.reservePort(ctx).Address()
	nodeConfig.MonitoringAddress = c.ports.reservePort(ctx).Address()
	nodeConfig.DataDirectory = GetNodeDirectory(c.options.Directory, nodeConfig.Name)
	added := &node{
		config: nodeConfig, options: &c.options, executablePath: cmp.Or(c.options.NodeBinary, c.executablePath),
	}
	c.nodes = append(c.nodes, added)
	return added
}

func getShardName(shardIndex int) string { return fmt.Sprintf("shard%d", shardIndex) }

// buildConfig returns the configuration of the planned layout, without routes.
func (c *cluster) buildConfig() *config.Config {
	configuration := config.NewDefault()
	configuration.SourceSite, configuration.SecretsDirectory = SourceSite, secretsDirectoryName
	for _, site := range Sites {
		configuration.Sites = append(configuration.Sites, config.Site{Name: site})
	}
	for shardIndex := range c.options.ShardCount {
		configuration.Shards = append(configuration.Shards, config.Shard{
			Name: getShardName(shardIndex), Copies: map[string]string{},
		})
	}
	for _, database := range c.databases {
		dsn := pgserver.FormatDSN(nodeRole, c.password, Database, database.getAddresses()...)
		configuration.Shards[database.shardIndex].Copies[database.site] = dsn
	}
	for _, node := range c.nodes {
		configuration.Nodes = append(configuration.Nodes, node.config)
	}
	return configuration
}

func (c *cluster) writeEndpoints() error {
	c.endpointsMutex.Lock()
	defer c.endpointsMutex.Unlock()
	endpoints := Endpoints{Shards: make([]ShardEndpoints, c.options.ShardCount)}
	for _, database := range c.databases {
		name := getShardName(database.shardIndex)
		gateway := c.findNode(database.site + "-gateway").config
		copyEndpoints := CopyEndpoints{
			// The timeout lets a client pass over a paused standby.
			DSN: pgserver.FormatDSN(pgserver.Superuser, c.password, Database, database.getAddresses()...) +
				"&connect_timeout=10",
			Node:          database.name,
			DataDirectory: database.getPrimary().Config().DataDirectory,
			Gateway:       pgserver.FormatDSN(pgserver.Superuser, c.password, name, gateway.GatewayAddress),
			ReadGateway:   pgserver.FormatDSN(pgserver.Superuser, c.password, name, gateway.ReadAddress),
		}
		shard := &endpoints.Shards[database.shardIndex]
		if database.site == SourceSite {
			*shard = ShardEndpoints{Name: name, Gateway: copyEndpoints.Gateway, Copies: map[string]CopyEndpoints{}}
		}
		shard.Copies[database.site] = copyEndpoints
	}
	var content strings.Builder
	encoder := json.NewEncoder(&content)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(endpoints); err != nil {
		return err
	}
	return statefile.WriteAtomically(filepath.Join(c.options.Directory, endpointsFileName), []byte(content.String()))
}
