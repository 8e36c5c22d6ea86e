// Package layout derives a complete configuration from connection strings.
package layout

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// minQuorumSiteCount is the number of sites from which a coordinator quorum survives the loss of any one.
	minQuorumSiteCount = 3
	// maxCoordinatorCount is three voters and the spare that replaces the source's member at finish.
	maxCoordinatorCount = 4
	maxDefaultSiteCount = 27
)

// Options describe a migration.
type Options struct {
	// Sources has one connection string per shard.
	Sources []string
	// Targets has one connection string per shard for the first target site, then for the second, and so on.
	Targets []string
	// Sites optionally names the source site and each target site.
	Sites []string
	// Hosts optionally gives the host of each site's nodes. The default is this host's loopback address.
	Hosts []string
	// Durability applies to every site.
	Durability config.Durability
}

// NewConfig returns a configuration with a node per copy, a gateway per site and the coordinators.
// allocatePort returns a different port at each call.
func NewConfig(options Options, allocatePort func() (int, error)) (*config.Config, error) {
	sites, err := options.getSiteNames()
	if err != nil {
		return nil, err
	}
	configuration := config.NewDefault()
	configuration.SourceSite = sites[0]
	if configuration.Shards, err = options.newShards(sites); err != nil {
		return nil, err
	}
	for siteIndex, site := range sites {
		builder := nodeBuilder{site: site, host: "127.0.0.1", allocatePort: allocatePort}
		if len(options.Hosts) > 0 {
			builder.host = options.Hosts[siteIndex]
		}
		// With two sites the only member is at the target, which outlives the source.
		hasCoordinator := siteIndex == 1 || (len(sites) >= minQuorumSiteCount && siteIndex < maxCoordinatorCount)
		configuration.Sites = append(configuration.Sites, config.Site{Name: site, Durability: options.Durability})
		configuration.Nodes = append(configuration.Nodes, builder.newNodes(configuration.Shards, hasCoordinator)...)
		if builder.err != nil {
			return nil, builder.err
		}
	}
	return configuration, nil
}

func (o Options) getSiteNames() ([]string, error) {
	if len(o.Sources) == 0 || len(o.Targets) == 0 || len(o.Targets)%len(o.Sources) != 0 {
		return nil, fmt.Errorf(
			"expected one --source per shard and one --target per shard and target site, found %d and %d",
			len(o.Sources), len(o.Targets),
		)
	}
	siteCount := 1 + len(o.Targets)/len(o.Sources)
	if len(o.Hosts) > 0 && len(o.Hosts) != siteCount {
		return nil, fmt.Errorf("--hosts lists %d hosts; expected one for each of the %d sites, the source first",
			len(o.Hosts), siteCount)
	}
	if len(o.Sites) == siteCount {
		return o.Sites, nil
	}
	if len(o.Sites) > 0 || siteCount > maxDefaultSiteCount {
		return nil, fmt.Errorf("--sites lists %d names; expected one for each of the %d sites, the source first",
			len(o.Sites), siteCount)
	}
	names := []string{"onprem"}
	for index := range siteCount - 1 {
		names = append(names, fmt.Sprintf("cloud-%c", 'a'+index))
	}
	return names, nil
}

func (o Options) newShards(sites []string) ([]config.Shard, error) {
	shards := make([]config.Shard, len(o.Sources))
	sitesByDatabase, shardCountsByName := map[string]string{}, map[string]int{}
	for index, dsn := range slices.Concat(o.Sources, o.Targets) {
		site, shard := sites[index/len(shards)], &shards[index%len(shards)]
		parsed, err := postgres.ParseConfig(postgres.Database{DSN: dsn}, "init")
		if err != nil {
			return nil, fmt.Errorf("site %s: %w", site, err)
		}
		databaseName := cmp.Or(parsed.Database, parsed.User)
		database := fmt.Sprintf("%s:%d/%s", parsed.Host, parsed.Port, databaseName)
		if firstSite, isDuplicate := sitesByDatabase[database]; isDuplicate {
			return nil, fmt.Errorf("database %s is given twice, for sites %s and %s; each copy needs its own",
				database, firstSite, site)
		}
		sitesByDatabase[database] = site
		if index < len(shards) {
			*shard = config.Shard{Name: fmt.Sprintf("shard%d", index), Database: databaseName, Copies: map[string]string{}}
			shardCountsByName[databaseName]++
		}
		shard.Copies[site] = dsn
	}
	// A gateway selects the shard by the name of the database.
	for index, shard := range shards {
		if shardCountsByName[shard.Database] > 1 {
			shards[index].Database = shard.Name
		}
	}
	return shards, nil
}

// nodeBuilder creates the nodes of one site. It keeps the first error of allocatePort.
type nodeBuilder struct {
	site, host   string
	allocatePort func() (int, error)
	err          error
}

func (b *nodeBuilder) newNodes(shards []config.Shard, hasCoordinator bool) []config.Node {
	gateway := b.newNode("gateway", config.RoleGateway)
	gateway.GatewayAddress, gateway.ReadAddress = b.newAddress(), b.newAddress()
	nodes := []config.Node{gateway}
	for index, shard := range shards {
		agent := b.newNode(strconv.Itoa(index), config.RoleAgent, config.RoleLogStore)
		agent.Shard = shard.Name
		nodes = append(nodes, agent)
	}
	if hasCoordinator {
		member := b.newNode("coordinator", config.RoleCoordinator)
		member.EtcdPeerAddress = b.newAddress()
		nodes = append(nodes, member)
	}
	return nodes
}

func (b *nodeBuilder) newNode(suffix string, roles ...config.Role) config.Node {
	name := b.site + "-" + suffix
	return config.Node{
		Name: name, Site: b.site, Roles: roles, DataDirectory: filepath.Join("data", name),
		Address: b.newAddress(), MonitoringAddress: b.newAddress(),
	}
}

func (b *nodeBuilder) newAddress() string {
	port, err := b.allocatePort()
	b.err = cmp.Or(b.err, err)
	return net.JoinHostPort(b.host, strconv.Itoa(port))
}
