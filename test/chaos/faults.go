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
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	onlyProcessOption  = "--only=process"
	onlyDatabaseOption = "--only=database"
	standbySuffix      = "-standby"
	flapInterval       = 150 * time.Millisecond
	// snapshotAge is how old the disk of the kind "rewind" is.
	snapshotAge = 2500 * time.Millisecond
)

var unloggedRecoveryPattern = regexp.MustCompile(`FATAL:  could not create file "base/[0-9/]+": File exists`)

// runFault injects a fault, waits for its duration, removes it and records it.
func (r *run) runFault(ctx context.Context, planned fault) error {
	_ = host.Sleep(ctx, planned.delay) // The injection reports a canceled ctx.
	record := history.Fault{
		Description: planned.String(), LosesState: planned.losesState(), CanFailWrites: planned.canFailWrites(),
		InjectedAt: time.Now(),
	}
	record.KeepsDigests = planned.keepsDigests
	if planned.hasDatabase() {
		record.Shard = r.endpoints.Shards[planned.shardIndex].Name
	} else if planned.role == roleGateway {
		record.Gateway = planned.getTarget()
	}
	r.logf("fault: %s", planned)
	err := r.injectFault(ctx, planned, &record)
	if err == nil && !slices.Contains([]string{"failover", "flap", kindTerminate, kindStallReaders}, planned.kind) {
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
		err = errors.Join(err, r.startNode(ctx, planned.getTarget()))
	}
	record.RecoveredAt = time.Now()
	r.logf("removed: %s", planned)
	r.updateHistory(func(h *history.History) { h.Faults = append(h.Faults, record) })
	return err
}

// startNode repeats a start that has met one defect of PostgreSQL: if a crash follows the rollback of CREATE UNLOGGED TABLE
// before its WAL is flushed, the first recovery fails and the second succeeds.
func (r *run) startNode(ctx context.Context, node string) error {
	err := r.runDev(ctx, "fault", "start", node)
	if err != nil && unloggedRecoveryPattern.MatchString(err.Error()) {
		r.logf("starting %s again after: %v", node, err)
		return r.runDev(ctx, "fault", "start", node)
	}
	return err
}

func (r *run) injectFault(ctx context.Context, planned fault, record *history.Fault) error {
	target := planned.getTarget()
	if planned.isAsynchronous {
		if err := r.disableSynchronousStandby(ctx, planned); err != nil {
			return err
		}
	}
	if planned.standbyTimeout > 0 {
		// A paused standby would still receive the WAL in its socket's buffer.
		if err := r.runDev(ctx, "fault", "kill", target+standbySuffix, onlyDatabaseOption); err != nil {
			return err
		}
		r.logf("verify without the standby of %s exited with status %d",
			target, r.runVerify(ctx, planned.standbyTimeout).ExitStatus)
	}
	var err error
	switch planned.kind {
	case "flap":
		for end := time.Now().Add(planned.duration); err == nil && time.Now().Before(end); {
			err = errors.Join(r.runDev(ctx, "fault", "partition", target), host.Sleep(ctx, flapInterval),
				r.runDev(ctx, "fault", "heal"), host.Sleep(ctx, flapInterval))
		}
		return err
	case kindTerminate:
		return r.terminateBackends(ctx, planned)
	case kindStallReaders:
		return r.stallWalSenders(ctx, planned)
	case kindDropSlot:
		return r.dropSlots(ctx, planned)
	case "damage":
		return errors.Join(r.runDev(ctx, "fault", "kill", target, onlyProcessOption), r.damageFile(planned, record))
	case "rewind":
		err = errors.Join(r.runDev(ctx, "fault", "snapshot", target), host.Sleep(ctx, snapshotAge))
	case "fill":
		if planned.restartsWhenFull {
			return errors.Join(r.runDev(ctx, append([]string{"fault", "fill", target}, planned.options...)...),
				r.crashProcess(ctx, target))
		}
	}
	return errors.Join(err, r.runDev(ctx, append([]string{"fault", planned.kind, target}, planned.options...)...))
}

func (r *run) disableSynchronousStandby(ctx context.Context, planned fault) error {
	connection, err := pgx.Connect(ctx, r.endpoints.Shards[planned.shardIndex].Copies[planned.site].DSN)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	if _, err = connection.Exec(ctx, "ALTER SYSTEM SET synchronous_standby_names = ''"); err == nil {
		_, err = connection.Exec(ctx, "SELECT pg_reload_conf()")
	}
	return err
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
func (r *run) removeUnrelatedDatabase(ctx context.Context, planned fault) error {
	if err := r.runDev(ctx, "fault", "wipe", planned.getTarget(), onlyDatabaseOption); err != nil {
		return err
	}
	paths := devcluster.ListLostDisks(r.directory, planned.getTarget())
	r.updateHistory(func(*history.History) { r.unrelatedDiskPaths = append(r.unrelatedDiskPaths, paths[len(paths)-1]) })
	return nil
}

// damageFile inverts one byte of one file of a stopped node, or truncates the file.
func (r *run) damageFile(planned fault, record *history.Fault) error {
	var paths []string
	err := filepath.Walk(devcluster.GetNodeDirectory(
		r.directory, planned.getTarget(),
	), func(path string, info fs.FileInfo, err error) error {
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
	record.DamagedNode, record.DamagedFile = planned.getTarget(), strings.TrimSuffix(
		filepath.Base(path), filepath.Ext(path),
	)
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
