package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/test/chaos/history"
)

// recordDisks adds to the history the WAL of every server that has held the copy of shard at site, oldest first.
func (r *run) recordDisks(ctx context.Context, shard devcluster.ShardEndpoints, site string) error {
	endpoints := shard.Copies[site]
	var disks, replacedDisks []history.Disk
	for _, path := range devcluster.ListLostDisks(r.directory, endpoints.Node) {
		commits, err := r.readLostDisk(ctx, path, endpoints.DSN)
		if err != nil {
			return fmt.Errorf("read the WAL in %s: %w", path, err)
		}
		disk := history.Disk{Shard: shard.Name, Site: site, Commits: r.omitInheritedCommits(endpoints.Node, commits)}
		switch {
		case slices.Contains(r.unrelatedDiskPaths, path):
			// Only the states that lagproof gave that database enter the history: a client's write to it counts as
			// lost.
			index := slices.IndexFunc(commits, func(commit history.Commit) bool { return commit.Row.State != "" })
			if index >= 0 {
				disk.Commits = commits[index:]
				disks = append(disks, disk)
			}
		case slices.Contains(devcluster.SitesWithStandby, site):
			replacedDisks = append(replacedDisks, disk)
		default:
			disks = append(disks, disk)
		}
	}
	commits, err := history.ReadCommits(ctx, endpoints.DSN)
	if err != nil {
		return fmt.Errorf("read the WAL of %s at %s: %w", shard.Name, site, err)
	}
	current := history.Disk{Shard: shard.Name, Site: site, Commits: r.omitInheritedCommits(endpoints.Node, commits)}
	if r.schedule.restoresPrimaries {
		current, replacedDisks = r.joinRestoredDisks(append(replacedDisks, current)), nil
	}
	r.updateHistory(func(h *history.History) {
		h.Disks = append(append(h.Disks, disks...), current)
		h.ReplacedDisks = append(h.ReplacedDisks, replacedDisks...)
	})
	return nil
}

// readLostDisk returns the commits in the data directory at path, which belonged to the copy at copyDSN. It starts a
// server on a port that no lagproof process knows.
func (r *run) readLostDisk(ctx context.Context, path, copyDSN string) (_ []history.Commit, err error) {
	copyConfig, err := pgx.ParseConfig(copyDSN)
	if err != nil {
		return nil, err
	}
	version, err := os.ReadFile(filepath.Join(path, "PG_VERSION"))
	if err != nil {
		return nil, err
	}
	config := pgserver.Config{
		BinDirectory: os.Getenv("LAGPROOF_POSTGRES" + strings.TrimSpace(string(version)) + "_BIN"), DataDirectory: path,
		LogPath:  devcluster.GetLogPath(r.directory, filepath.Base(path)),
		Password: copyConfig.Password,
		// Autovacuum would add commits of its own.
		Settings: map[string]string{"autovacuum": "off", "fsync": "off", "shared_buffers": "32MB"},
	}
	if config.BinDirectory == "" {
		if config.BinDirectory, err = pgserver.FindBinDirectory(ctx); err != nil {
			return nil, err
		}
	}
	port, err := loopback.ReservePort(ctx)
	if err != nil {
		return nil, err
	}
	defer port.Release()
	config.Port = port.Number
	server := pgserver.New(config)
	defer server.StopImmediately()
	if err := server.Start(ctx); err != nil {
		return nil, err
	}
	return history.ReadCommits(ctx, server.GetDSN(devcluster.Database))
}

// getNewPostgresDirectory returns the programs of PostgreSQL 18, or "" if the run uses the default version.
func (r *run) getNewPostgresDirectory() string {
	if !r.schedule.usesNewPostgres {
		return ""
	}
	return os.Getenv("LAGPROOF_POSTGRES18_BIN")
}
