package devcluster

import (
	"context"
	"fmt"
	"net"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/faultproxy"
	"lagproof.dev/lagproof/internal/platform/loopback"
)

type linkKey struct{ from, to string }

// network holds a link for each ordered pair of sites. The link from a site to itself never has a fault.
type network map[linkKey]*faultproxy.Link

func newNetwork() network {
	links := network{}
	for _, from := range Sites {
		for _, to := range Sites {
			links[linkKey{from, to}] = faultproxy.NewLink()
		}
	}
	return links
}

// getPeerHost returns the loopback address of a site's coordinator member. etcd cannot use sites[].routes, so
// its proxies recognize the calling site by this source address.
func getPeerHost(site string) string {
	return fmt.Sprintf("127.0.%d.1", 10+slices.Index(Sites, site))
}

// startProxies puts a proxy on every path between two sites, and writes the routes into configuration.
func (c *cluster) startProxies(ctx context.Context, configuration *config.Config) (err error) {
	siteByAddress := map[string]string{}
	for _, database := range c.databases {
		for _, address := range database.getAddresses() {
			siteByAddress[address] = database.site
		}
	}
	for index, node := range configuration.Nodes {
		siteByAddress[node.Address] = node.Site
		if node.HasRole(config.RoleCoordinator) {
			configuration.Nodes[index].EtcdAdvertisedPeerAddress, err = c.network.startPeerProxy(ctx, node)
			if err != nil {
				return err
			}
		}
	}
	for index, site := range configuration.Sites {
		if configuration.Sites[index].Routes, err = c.network.startRoutes(ctx, site.Name, siteByAddress); err != nil {
			return err
		}
	}
	return nil
}

func (n network) startRoutes(
	ctx context.Context, clientSite string, siteByAddress map[string]string,
) (routes map[string]string, err error) {
	routes = map[string]string{}
	for address, site := range siteByAddress {
		if site != clientSite {
			routes[address], err = n.startProxy(ctx, address, site, func(net.Addr) string { return clientSite })
			if err != nil {
				return nil, err
			}
		}
	}
	return routes, nil
}

func (n network) startPeerProxy(ctx context.Context, member config.Node) (string, error) {
	return n.startProxy(ctx, member.EtcdPeerAddress, member.Site, func(client net.Addr) string {
		host, _, _ := net.SplitHostPort(client.String())
		for _, site := range Sites {
			if getPeerHost(site) == host {
				return site
			}
		}
		return member.Site
	})
}

// startProxy returns the address of a new proxy, which runs until ctx ends.
func (n network) startProxy(
	ctx context.Context, targetAddress, targetSite string, getClientSite func(net.Addr) string,
) (string, error) {
	listener, err := net.Listen("tcp", loopback.Host+":0")
	if err != nil {
		return "", fmt.Errorf("start a proxy for %s: %w", targetAddress, err)
	}
	proxy := faultproxy.Proxy{TargetAddress: targetAddress, SelectLinks: func(client net.Addr) (_, _ *faultproxy.Link) {
		clientSite := getClientSite(client)
		return n[linkKey{clientSite, targetSite}], n[linkKey{targetSite, clientSite}]
	}}
	go proxy.Serve(ctx, listener)
	return listener.Addr().String(), nil
}
