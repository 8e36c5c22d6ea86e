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
	group, ctx := errgroup.WithContext(ctx)
	sampler := &hostSampler{waitEvents: map[string]map[string]int{}}
	group.Go(func() error { return sampler.recordSamples(ctx, p, hostNames[0]) })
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
	// A running peer holds the data, even before its promotion.
	if serverIndex == 0 && !isListening(ctx, peer.Address()) {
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
	script := fmt.Sprintf("CREATE DATABASE %[1]s;\n\\connect %[1]s\n", devcluster.Database)
	if (database.site == sourceSite || database.site == p.SeededSite) && p.ShipmentCount > 0 {
		script += workload.FreightSchema + insertDocumentsSQL +
			fmt.Sprintf("CREATE ROLE %[1]s LOGIN PASSWORD %s; GRANT ALL ON ALL TABLES IN SCHEMA public TO %[1]s; VACUUM;\n",
				applicationRole, postgres.QuoteLiteral(p.Password))
	}
	script += fmt.Sprintf("\\connect %s\nCREATE TABLE is_filled ();\n", pgserver.MaintenanceDatabase)
	scriptPath := filepath.Join(filepath.Dir(server.Config().DataDirectory), "create.sql")
	if err := os.WriteFile(scriptPath, []byte(script), 0o600); err != nil {
		return err
	}
	return server.RunScript(ctx, pgserver.MaintenanceDatabase, scriptPath,
		fmt.Sprint("shard=", database.shardIndex), fmt.Sprint("shipments=", p.ShipmentCount), "documents=0",
		"partitions=8", fmt.Sprint("bulk_documents=", p.DocumentCount))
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
