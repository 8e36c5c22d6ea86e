package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/devcluster"
	"lagproof.dev/lagproof/internal/host"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	onlyProcessOption  = "--only=process"
	onlyDatabaseOption = "--only=database"
	flapInterval       = 150 * time.Millisecond
	// snapshotAge is how old the disk of the kind "rewind" is.
	snapshotAge = 2500 * time.Millisecond
)

// runFault injects a fault, waits for its duration, removes it and records it.
func (r *run) runFault(ctx context.Context, planned fault) error {
	_ = host.Sleep(ctx, planned.delay) // The injection reports a canceled ctx.
	record := history.Fault{Description: planned.String(), LosesState: planned.losesState(), CanFailWrites: planned.canFailWrites(), InjectedAt: time.Now()}
	if planned.hasDatabase() {
		record.Shard = r.endpoints.Shards[planned.shardIndex].Name
	} else if planned.role == roleGateway {
		record.Gateway = planned.getTarget()
	}
	r.logf("fault: %s", planned)
	err := r.injectFault(ctx, planned, &record)
	if err == nil && planned.kind != "failover" && planned.kind != "flap" {
		err = host.Sleep(ctx, planned.duration)
	}
	if err == nil && planned.requiresMatch {
		if err = r.waitForMatch(ctx); err != nil {
			err = fmt.Errorf("during the fault %q: %w", planned, err)
		}
	}
	if err == nil && planned.replacesDatabase() {
		err = r.removeUnrelatedDatabase(ctx, planned)
	}
	if planned.role == "" {
		err = errors.Join(err, r.runDev(ctx, "fault", "heal"))
	} else {
		err = errors.Join(err, r.runDev(ctx, "fault", "start", planned.getTarget()))
	}
	record.RecoveredAt = time.Now()
	r.logf("removed: %s", planned)
	r.updateHistory(func(h *history.History) { h.Faults = append(h.Faults, record) })
	return err
}

func (r *run) injectFault(ctx context.Context, planned fault, record *history.Fault) error {
	target := planned.getTarget()
	var err error
	switch planned.kind {
	case "flap":
		for end := time.Now().Add(planned.duration); err == nil && time.Now().Before(end); {
			err = errors.Join(r.runDev(ctx, "fault", "partition", target), host.Sleep(ctx, flapInterval),
				r.runDev(ctx, "fault", "heal"), host.Sleep(ctx, flapInterval))
		}
		return err
	case "damage":
		return errors.Join(r.runDev(ctx, "fault", "kill", target, onlyProcessOption), r.damageFile(planned, record))
	case "rewind":
		err = errors.Join(r.runDev(ctx, "fault", "snapshot", target), host.Sleep(ctx, snapshotAge), r.recordDiskBeforeLoss(ctx, planned))
	case "fill":
		if planned.restartsWhenFull {
			return errors.Join(r.runDev(ctx, append([]string{"fault", "fill", target}, planned.options...)...), r.crashProcess(ctx, target))
		}
	case "wipe":
		err = r.recordDiskBeforeLoss(ctx, planned)
	}
	return errors.Join(err, r.runDev(ctx, append([]string{"fault", planned.kind, target}, planned.options...)...))
}

// recordDiskBeforeLoss records the WAL of a copy whose only database the fault will destroy. The agent stays paused, so
// that it seals no checkpoint that the record lacks.
func (r *run) recordDiskBeforeLoss(ctx context.Context, planned fault) error {
	if !planned.hasDatabase() || slices.Contains(devcluster.SitesWithStandby, planned.site) || slices.Contains(planned.options, onlyProcessOption) {
		return nil
	}
	return errors.Join(r.runDev(ctx, "fault", "pause", planned.getTarget(), onlyProcessOption),
		r.recordDisk(ctx, r.endpoints.Shards[planned.shardIndex], planned.site))
}

// crashProcess kills a node's process without the supervisor's help, so that the supervisor restarts it by itself.
func (r *run) crashProcess(ctx context.Context, nodeName string) error {
	status, err := devcluster.GetStatus(ctx, r.directory)
	for _, node := range status.Nodes {
		if node.Name == nodeName && node.PID > 0 {
			_ = syscall.Kill(node.PID, syscall.SIGKILL) // The full disk may have ended it already.
		}
	}
	return err
}

// removeUnrelatedDatabase empties the disk of a replaced server, so that the next start restores it from its standby.
// Only the states that lagproof gave that database enter the history: a client's write to it counts as lost.
func (r *run) removeUnrelatedDatabase(ctx context.Context, planned fault) error {
	shard, target := r.endpoints.Shards[planned.shardIndex], planned.getTarget()
	if err := r.runDev(ctx, "fault", "pause", target, onlyProcessOption); err != nil {
		return err
	}
	commits, err := history.ReadCommits(ctx, shard.Copies[planned.site].DSN)
	if index := slices.IndexFunc(commits, func(commit history.Commit) bool { return commit.Row.State != "" }); index >= 0 {
		r.updateHistory(func(h *history.History) {
			h.Disks = append(h.Disks, history.Disk{Shard: shard.Name, Site: planned.site, Commits: commits[index:]})
		})
	}
	return errors.Join(err, r.runDev(ctx, "fault", "wipe", target, onlyDatabaseOption))
}

// damageFile inverts one byte of one file of a stopped node, or truncates the file.
func (r *run) damageFile(planned fault, record *history.Fault) error {
	var paths []string
	err := filepath.Walk(devcluster.GetNodeDirectory(r.directory, planned.getTarget()), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return err
	}
	random := rand.New(rand.NewPCG(planned.seed, 0))
	path := chooseItem(random, paths...)
	record.DamagedNode, record.DamagedFile = planned.getTarget(), strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	offset := random.IntN(max(1, len(bytes.TrimRight(content, "\x00"))))
	if random.IntN(2) == 0 {
		r.logf("truncating %s from %d to %d bytes", path, len(content), offset)
		return os.Truncate(path, int64(offset))
	}
	r.logf("inverting byte %d of %s", offset, path)
	content[offset] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}
