package devcluster

import (
	"context"
	"slices"
	"strings"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// seedDatabase replaces the database of a node with a logical or physical copy of the same shard at another site.
func (c *cluster) seedDatabase(ctx context.Context, fault Fault) error {
	name, site := fault.Operands[0], fault.Operands[1]
	agent := c.findNode(name)
	if agent == nil || agent.database == nil || agent.hostsStandby {
		return rpc.Errorf(rpc.CodeInvalid, "%q is not the agent of a copy; lagproof dev status lists the nodes", name)
	}
	target := agent.database
	originalIndex := slices.IndexFunc(c.databases, func(other *database) bool {
		return other != target && other.site == site && other.shardIndex == target.shardIndex
	})
	if originalIndex < 0 {
		return rpc.Errorf(rpc.CodeInvalid, "the site is %q; expected one of %v other than %s", site, Sites, target.site)
	}
	original := c.databases[originalIndex].getPrimary()
	target.mutex.Lock()
	defer target.mutex.Unlock()
	server := target.getPrimary()
	if err := target.discardDisk(ctx, server); err != nil {
		return err
	}
	var err error
	switch fault.Kind {
	case "follow":
		err = server.StartAsFollower(ctx, original, strings.ReplaceAll(name, "-", "_"))
	case "restore-dump":
		err = target.restoreDump(ctx, original)
	default:
		err = server.StartAsClone(ctx, original, fault.Kind == "restore-standby")
	}
	if err != nil {
		return err
	}
	return target.rebuildStandby(ctx)
}

func (d *database) restoreDump(ctx context.Context, original *pgserver.Server) error {
	if err := d.createEmpty(ctx); err != nil {
		return err
	}
	if err := d.getPrimary().RestoreRoles(ctx, original, nodeRole); err != nil {
		return err
	}
	if err := d.getPrimary().RestoreDump(ctx, original, Database); err != nil {
		return err
	}
	return d.admitNodes(ctx)
}
