package config

import (
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
)

const maxLogStoresPerCopy = 2

// namePattern keeps names usable as file names, certificate names and etcd member names.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// validate checks the references between sites, shards and nodes.
func (c *Config) validate(problems *problemList) {
	if c.Version != FormatVersion {
		problems.addf("version", "this release reads version %d, found %d", FormatVersion, c.Version)
	}
	c.validateSites(problems)
	c.validateNodes(problems)
	c.Gateway.validateNetworks(problems)
	if len(problems.errors) == 0 {
		c.validateShards(problems)
	}
}

func (c *Config) validateSites(problems *problemList) {
	if len(c.Sites) < 2 {
		problems.addf("sites", "expected the source and at least one target, found %d sites", len(c.Sites))
	}
	if _, isFound := c.FindSite(c.SourceSite); !isFound {
		problems.addf("source_site", "site %q is not listed in sites", c.SourceSite)
	}
	names := map[string]string{}
	for index, site := range c.Sites {
		key := fmt.Sprintf("sites[%d]", index)
		problems.checkName(key+".name", site.Name, names)
		for address, route := range site.Routes {
			problems.checkAddress(key+".routes", address)
			problems.checkAddress(key+".routes", route)
		}
	}
}

func (c *Config) validateShards(problems *problemList) {
	if len(c.Shards) == 0 {
		problems.addf("shards", "expected at least one shard")
	}
	names, databases := map[string]string{}, map[string]string{}
	for index, shard := range c.Shards {
		key := fmt.Sprintf("shards[%d]", index)
		problems.checkName(key+".name", shard.Name, names)
		problems.checkUnique(key+".database", shard.Database, databases)
		for _, site := range slices.Sorted(maps.Keys(shard.Copies)) {
			if _, isFound := c.FindSite(site); !isFound {
				problems.addf(key+".copies", "site %q is not listed in sites", site)
			}
		}
		for _, site := range c.Sites {
			c.validateCopy(problems, key, shard, site.Name)
		}
	}
}

func (c *Config) validateCopy(problems *problemList, key string, shard Shard, site string) {
	if shard.Copies[site] == "" {
		problems.addf(key+".copies", "no connection string for site %q", site)
	}
	if agentCount := len(c.SelectNodes(RoleAgent, shard.Name, site)); agentCount != 1 {
		problems.addf(key, "expected one node with role agent at site %q, found %d", site, agentCount)
	}
	storeCount := len(c.SelectNodes(RoleLogStore, shard.Name, site))
	if storeCount > maxLogStoresPerCopy || (storeCount == 0 && site == c.SourceSite) {
		problems.addf(key, "expected one or two nodes with role log_store at site %q, found %d", site, storeCount)
	}
}

func (c *Config) validateNodes(problems *problemList) {
	names, directories, addresses := map[string]string{}, map[string]string{}, map[string]string{}
	for index, node := range c.Nodes {
		key := fmt.Sprintf("nodes[%d]", index)
		problems.checkName(key+".name", node.Name, names)
		host, _, _ := net.SplitHostPort(node.Address)
		problems.checkUnique(key+".data_directory", host+":"+node.DataDirectory, directories)
		if _, isFound := c.FindSite(node.Site); !isFound {
			problems.addf(key+".site", "site %q is not listed in sites", node.Site)
		}
		if _, isFound := c.FindShard(node.Shard); !isFound && (node.HasRole(RoleAgent) || node.HasRole(RoleLogStore)) {
			problems.addf(key+".shard", "shard %q is not listed in shards", node.Shard)
		}
		node.validateRoles(problems, key+".roles")
		node.validateAddresses(problems, key, addresses)
	}
	if len(c.SelectNodes(RoleCoordinator, "", "")) == 0 {
		problems.addf("nodes", "expected at least one node with role coordinator")
	}
}

func (n Node) validateRoles(problems *problemList, key string) {
	knownRoles := []Role{RoleAgent, RoleLogStore, RoleGateway, RoleCoordinator}
	isUnknown := func(role Role) bool { return !slices.Contains(knownRoles, role) }
	if len(n.Roles) == 0 || slices.ContainsFunc(n.Roles, isUnknown) {
		problems.addf(key, "expected one or more of %v, found %v", knownRoles, n.Roles)
	}
}

func (n Node) validateAddresses(problems *problemList, key string, usedAddresses map[string]string) {
	for _, address := range []struct {
		key, value string
		isRequired bool
	}{
		{key + ".address", n.Address, true},
		{key + ".monitoring_address", n.MonitoringAddress, false},
		{key + ".gateway_address", n.GatewayAddress, n.HasRole(RoleGateway)},
		{key + ".read_address", n.ReadAddress, false},
		{key + ".etcd_peer_address", n.EtcdPeerAddress, n.HasRole(RoleCoordinator)},
		{key + ".etcd_advertised_peer_address", n.EtcdAdvertisedPeerAddress, false},
	} {
		if (address.isRequired || address.value != "") && problems.checkAddress(address.key, address.value) {
			problems.checkUnique(address.key, address.value, usedAddresses)
		}
	}
}

func (p *problemList) checkName(key, name string, keysByName map[string]string) {
	if !namePattern.MatchString(name) {
		p.addf(key, "expected 1 to 63 letters, digits, hyphens or underscores, found %q", name)
	}
	p.checkUnique(key, name, keysByName)
}

func (p *problemList) checkUnique(key, value string, keysByValue map[string]string) {
	if firstKey, isDuplicate := keysByValue[value]; isDuplicate {
		p.addf(key, "%q is already used by %s", value, firstKey)
	}
	keysByValue[value] = key
}

func (p *problemList) checkAddress(key, address string) (isValid bool) {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		p.addf(key, "expected host:port, found %q", address)
		return false
	}
	return true
}
