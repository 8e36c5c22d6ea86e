package devcluster

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// database is the PostgreSQL side of one copy: a server, and at some sites its synchronous standby.
// It does the work of an HA manager. Methods that change it require mutex.
type database struct {
	// name is that of the copy's agent.
	name         string
	site         string
	shardIndex   int
	options      *Options
	servers      []*pgserver.Server
	primaryIndex atomic.Int32
	mutex        sync.Mutex
	// passwordVerifier is the SCRAM verifier of the cluster's first server. All servers share it, because a
	// gateway uses a client's SCRAM key at every site.
	passwordVerifier *atomic.Pointer[string]
}

func (d *database) getPrimary() *pgserver.Server { return d.servers[d.primaryIndex.Load()] }

// getStandby returns nil at a site without standbys.
func (d *database) getStandby() *pgserver.Server {
	if len(d.servers) == 1 {
		return nil
	}
	return d.servers[1-d.primaryIndex.Load()]
}

func (d *database) getAddresses() []string {
	addresses := make([]string, len(d.servers))
	for index, server := range d.servers {
		addresses[index] = server.Address()
	}
	return addresses
}

// createEmpty starts the primary with an empty database.
func (d *database) createEmpty(ctx context.Context) error {
	server := d.getPrimary()
	if err := server.Init(ctx); err != nil {
		return err
	}
	if err := server.Start(ctx); err != nil {
		return err
	}
	verifier, err := server.RunSQL(ctx, pgserver.MaintenanceDatabase,
		"SELECT rolpassword FROM pg_authid WHERE rolname = user")
	if err != nil {
		return err
	}
	d.passwordVerifier.CompareAndSwap(nil, &verifier)
	_, err = server.RunSQL(ctx, pgserver.MaintenanceDatabase, "ALTER ROLE "+pgserver.Superuser+d.formatPassword(),
		"CREATE DATABASE "+Database,
		"CREATE ROLE "+nodeRole+" SUPERUSER REPLICATION"+d.formatPassword())
	if slot := server.Config().InheritedSlot; err == nil && slot != "" {
		_, err = server.RunSQL(ctx, Database, "SELECT pg_create_logical_replication_slot('"+slot+"', 'test_decoding')")
	}
	return err
}

// admitNodes lets the nodes log in. It is a separate step, so that no running node sees a partly created database.
func (d *database) admitNodes(ctx context.Context) error {
	_, err := d.getPrimary().RunSQL(ctx, pgserver.MaintenanceDatabase, "ALTER ROLE "+nodeRole+" LOGIN")
	return err
}

func (d *database) formatPassword() string {
	return " PASSWORD " + postgres.QuoteLiteral(*d.passwordVerifier.Load())
}

// startPrimary starts the primary. If its disk is empty, the data comes from the standby, if there is any.
func (d *database) startPrimary(ctx context.Context) error {
	var err error
	switch standby := d.getStandby(); {
	case d.getPrimary().IsInitialized():
		return d.getPrimary().Start(ctx)
	case standby != nil && standby.IsInitialized():
		err = d.restoreFromStandby(ctx)
	default:
		if err = d.createEmpty(ctx); err == nil {
			err = d.admitNodes(ctx)
		}
	}
	if err != nil {
		return err
	}
	return d.rebuildStandby(ctx)
}

func (d *database) restoreFromStandby(ctx context.Context) error {
	primary, standby := d.getPrimary(), d.getStandby()
	standby.StopImmediately()
	if err := replaceDirectory(ctx, primary.Config().DataDirectory, standby.Config().DataDirectory); err != nil {
		return fmt.Errorf("restore %s from its standby: %w", d.name, err)
	}
	return startPromoted(ctx, primary)
}

func (d *database) startStandby(ctx context.Context) error {
	if standby := d.getStandby(); standby.IsInitialized() {
		return standby.Start(ctx)
	}
	if !d.getPrimary().IsRunning() {
		return rpc.Errorf(rpc.CodeRefused, "the standby is empty and its primary is not running; start node %s first",
			d.name)
	}
	return d.rebuildStandby(ctx)
}

func (d *database) rebuildStandby(ctx context.Context) error {
	if standby := d.getStandby(); standby != nil {
		return standby.StartAsStandby(ctx, d.getPrimary())
	}
	return nil
}

// failOver kills the primary, promotes the standby, and rebuilds the old primary as the new standby.
func (d *database) failOver(ctx context.Context) error {
	switch standby := d.getStandby(); {
	case standby == nil:
		return rpc.Errorf(rpc.CodeInvalid, "node %s has no standby", d.name)
	case !standby.IsInitialized():
		return rpc.Errorf(rpc.CodeRefused, "the standby is empty; start node %s-standby first", d.name)
	}
	d.getPrimary().Kill()
	d.primaryIndex.Store(1 - d.primaryIndex.Load())
	if err := startPromoted(ctx, d.getPrimary()); err != nil {
		return err
	}
	if err := d.discardDisk(ctx, d.getStandby()); err != nil {
		return err
	}
	return d.rebuildStandby(ctx)
}

func startPromoted(ctx context.Context, standby *pgserver.Server) error {
	standby.Resume()
	if err := standby.Start(ctx); err != nil {
		return err
	}
	return standby.Promote(ctx)
}
