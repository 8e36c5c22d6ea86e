package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// isFilledSQL is true once createDatabase has finished on a server that is not a standby.
const isFilledSQL = "to_regclass('is_filled') IS NOT NULL AND NOT pg_is_in_recovery()"

// insertDocumentsSQL cuts 19 KB documents from 64 MB of random bytes, which is much faster than hashing each one.
// Its rows are the same on every server of a shard, which the seed requires.
const insertDocumentsSQL = `
	INSERT INTO document (shipment_id, content)
	SELECT n, encode(substr((SELECT string_agg(sha256(int8send(part * 1000 + :shard)), '') FROM generate_series(1, 2000000::bigint) AS part),
		1 + abs(hashint4(n) % 63990000), 9504), 'hex')
	FROM generate_series(1, :bulk_documents) AS n;
`

// runHost runs the PostgreSQL servers of the named hosts and their lagproof nodes until ctx ends.
// It creates what is missing, so it also serves after a power loss and on a replacement machine.
func runHost(ctx context.Context, p *plan, hostNames []string) error {
	binDirectory, err := pgserver.FindBinDirectory(ctx)
	if err != nil {
		return err
	}
	if len(hostNames) == 0 {
		return errors.New("expected the name of a host of the plan")
	}
	if err := p.limitMemory(hostNames); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	sampler := &hostSampler{waitEvents: map[string]map[string]int{}}
	group.Go(func() error { return sampler.recordSamples(ctx, p, hostNames) })
	for _, database := range p.copies {
		for serverIndex, server := range database.servers {
			serverConfig := server.Config()
			if !slices.Contains(hostNames, serverConfig.Host) {
				continue
			}
			serverConfig.BinDirectory = binDirectory
			server = pgserver.New(serverConfig)
			defer server.StopImmediately()
			group.Go(func() error {
				if err := p.startServer(ctx, database, serverIndex, server); err != nil {
					return fmt.Errorf("start %s: %w", database, err)
				}
				log.Printf("server %d of %s is ready", serverIndex, database)
				if len(database.servers) > 1 {
					sampler.sampleWaitEvents(ctx, getShardName(database.shardIndex), server)
				}
				return nil
			})
		}
	}
	group.Go(func() error { return p.superviseNodes(ctx, hostNames) })
	return group.Wait()
}

func (p *plan) startServer(ctx context.Context, database databaseCopy, serverIndex int, server *pgserver.Server) error {
	if server.IsInitialized() {
		return server.Start(ctx)
	}
	// Neither initdb nor the base backup flushes its files.
	defer syscall.Sync()
	if len(database.servers) == 1 {
		return p.createDatabase(ctx, database, server)
	}
	peer := database.servers[1-serverIndex]
	// A running peer holds the data, even before its promotion. A replacement must not depend on one connection attempt.
	if serverIndex == 0 && !p.isRerun && !isListening(ctx, peer.Address()) {
		return p.createDatabase(ctx, database, server)
	}
	if err := peer.WaitUntil(ctx, isFilledSQL); err != nil {
		return err
	}
	return server.StartAsStandby(ctx, peer)
}

func (p *plan) createDatabase(ctx context.Context, database databaseCopy, server *pgserver.Server) error {
	if err := server.Init(ctx); err != nil {
		return err
	}
	if err := server.Start(ctx); err != nil {
		return err
	}
	if _, err := server.RunSQL(ctx, pgserver.MaintenanceDatabase, "CREATE DATABASE "+devcluster.Database); err != nil {
		return err
	}
	if (database.site == sourceSite || database.site == p.SeededSite) && p.ShipmentCount > 0 {
		if err := p.fillDatabase(ctx, database.shardIndex, server); err != nil {
			return err
		}
	}
	_, err := server.RunSQL(ctx, pgserver.MaintenanceDatabase, "CREATE TABLE is_filled ()")
	return err
}

func (p *plan) fillDatabase(ctx context.Context, shardIndex int, server *pgserver.Server) error {
	fill := p.fillFreightTables
	if p.Terminals != nil {
		fill = p.fillTerminalTables
	}
	if err := fill(ctx, shardIndex, server); err != nil {
		return err
	}
	_, err := server.RunSQL(ctx, devcluster.Database,
		fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD %s", applicationRole, postgres.QuoteLiteral(p.Password)),
		"GRANT ALL ON ALL TABLES IN SCHEMA public TO "+applicationRole, "VACUUM (FREEZE, ANALYZE)")
	return err
}

func (p *plan) fillFreightTables(ctx context.Context, shardIndex int, server *pgserver.Server) error {
	scriptPath := filepath.Join(filepath.Dir(server.Config().DataDirectory), "create.sql")
	if err := os.WriteFile(scriptPath, []byte(workload.FreightSchema+insertDocumentsSQL), 0o600); err != nil {
		return err
	}
	return server.RunScript(ctx, devcluster.Database, scriptPath,
		fmt.Sprint("shard=", shardIndex), fmt.Sprint("shipments=", p.ShipmentCount), "documents=0",
		"partitions=8", fmt.Sprint("bulk_documents=", p.DocumentCount))
}

// limitMemory locks the memory of this machine beyond its entry of memory_limits, until the process ends.
func (p *plan) limitMemory(hostNames []string) error {
	for key, limit := range p.MemoryLimits {
		if !slices.Contains(p.DatabaseHosts[key], hostNames[0]) {
			continue
		}
		var machine syscall.Sysinfo_t
		err := syscall.Sysinfo(&machine)
		if excess := int(machine.Totalram)*int(machine.Unit) - int(limit); err == nil && excess > 0 {
			_, err = syscall.Mmap(-1, 0, excess, syscall.PROT_READ|syscall.PROT_WRITE,
				syscall.MAP_PRIVATE|syscall.MAP_ANONYMOUS|syscall.MAP_LOCKED|syscall.MAP_POPULATE)
		}
		if err != nil {
			return fmt.Errorf("limit the memory of %s to %d bytes: %w", hostNames[0], limit, err)
		}
		return nil
	}
	return nil
}

// newLagproofCommand uses the lagproof program in PATH.
func (p *plan) newLagproofCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "lagproof", append(arguments, "--config", p.configPath)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = time.Minute
	return command
}

func getHostName(address string) string {
	hostName, _, _ := net.SplitHostPort(address)
	return hostName
}
