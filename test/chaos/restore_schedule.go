package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	restoreStepCount = 5
	// fencedRestoreDuration exceeds the time that an automatic roll-forward takes.
	fencedRestoreDuration = 5 * time.Second
)

// primaryRestore replaces the primary of a shard and its standby with an earlier snapshot of the primary.
type primaryRestore struct {
	shardIndex int
	// beginsTimeline starts the snapshot through archive recovery and without lagproof's slots.
	beginsTimeline bool
	// hasRecoveryTarget stops that recovery before the end of the WAL, which must keep the primary fenced.
	hasRecoveryTarget bool
	// killedNodeCount is the number of the site's two log stores that are down during the restore.
	killedNodeCount int
}

// generateRestoreSchedule restores primaries under load. Another fault, a corruption or a cutover follows each restore.
func generateRestoreSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	g := scheduleGenerator{Rand: rand.New(rand.NewPCG(seed, 9))}
	plan.restoresPrimaries, plan.steps = true, []step{{waitsForMatch: true}}
	for range restoreStepCount {
		restore := &primaryRestore{
			shardIndex: g.IntN(shardCount), beginsTimeline: g.IntN(2) == 0, killedNodeCount: g.IntN(3),
		}
		recovery := step{action: chooseItem(g.Rand, "", actionCorrupt, actionCutover), waitsForMatch: true}
		if candidate := g.generateFault(); !candidate.losesState() {
			recovery.faults = []fault{candidate}
		}
		plan.steps = append(plan.steps, step{primaryRestore: restore}, recovery)
	}
	plan.steps = append(plan.steps, step{waitsForMatch: true, primaryRestore: &primaryRestore{
		shardIndex: g.IntN(shardCount), beginsTimeline: true, hasRecoveryTarget: true, killedNodeCount: g.IntN(3),
	}})
	return plan
}

func (r *run) restorePrimary(ctx context.Context, planned primaryRestore) error {
	r.pollStatus(ctx)
	site, shard := r.getPrimarySite(), r.endpoints.Shards[planned.shardIndex]
	endpoints, snapshotPath := shard.Copies[site], filepath.Join(r.directory, "primary.snapshot")
	record := history.Fault{
		Description: fmt.Sprintf("restore %s %+v", endpoints.Node, planned), Shard: shard.Name,
		LosesState: true, CanFailWrites: true, InjectedAt: time.Now(),
	}
	r.logf("fault: %s", record.Description)
	defer func() {
		record.RecoveredAt = time.Now()
		r.logf("removed: %s", record.Description)
		r.updateHistory(func(h *history.History) { h.Faults = append(h.Faults, record) })
	}()
	targetLSN, err := r.takeSnapshot(ctx, endpoints, snapshotPath, planned.hasRecoveryTarget)
	if err != nil {
		return err
	}
	if err := errors.Join(r.waitForWrites(ctx), host.Sleep(ctx, snapshotAge)); err != nil {
		return err
	}
	nodes := []string{endpoints.Node, endpoints.Node + standbySuffix}
	if err := r.wipeLoggedPrimary(ctx, endpoints.DSN, nodes); err != nil {
		return err
	}
	for _, node := range nodes[:planned.killedNodeCount] {
		if err := r.runDev(ctx, "fault", "kill", node, onlyProcessOption); err != nil {
			return err
		}
	}
	if planned.hasRecoveryTarget {
		lostPaths := devcluster.ListLostDisks(r.directory, endpoints.Node)
		if err := copyDirectory(ctx, filepath.Join(snapshotPath, "pg_wal"),
			filepath.Join(lostPaths[len(lostPaths)-1], "pg_wal")); err != nil {
			return err
		}
	}
	if planned.beginsTimeline {
		if err := prepareArchiveRecovery(snapshotPath, targetLSN); err != nil {
			return err
		}
	}
	if err := errors.Join(
		copyDirectory(ctx, endpoints.DataDirectory, snapshotPath), os.RemoveAll(snapshotPath),
		r.runDev(ctx, "fault", "start", nodes[0]), r.waitForCondition(ctx, endpoints.DSN, "NOT pg_is_in_recovery()"),
		r.runDev(ctx, "fault", "start", nodes[1]),
	); err != nil {
		return err
	}
	if planned.hasRecoveryTarget {
		if err := r.acceptRollForward(ctx, endpoints.DSN); err != nil {
			return err
		}
	}
	return r.waitForCondition(ctx, endpoints.DSN,
		"mode = 'open' AND pg_sequence_last_value('lagproof.confirmed_run') = lagproof.get_run_id() FROM lagproof.fence")
}

// takeSnapshot copies the data directory of a primary to snapshotPath. With hasRecoveryTarget it copies that of the
// standby, whose recovery can stop before the end of the WAL, and returns an LSN at which it can.
func (r *run) takeSnapshot(
	ctx context.Context, endpoints devcluster.CopyEndpoints, snapshotPath string, hasRecoveryTarget bool,
) (targetLSN string, err error) {
	node, directory := endpoints.Node, endpoints.DataDirectory
	if hasRecoveryTarget {
		node += standbySuffix
		directory = strings.NewReplacer(".postgres-1", ".postgres-2", ".postgres-2", ".postgres-1").Replace(directory)
	}
	err = errors.Join(r.runDev(ctx, "fault", "pause", node, onlyDatabaseOption), copyDirectory(ctx, snapshotPath, directory),
		r.runDev(ctx, "fault", "resume", node, onlyDatabaseOption))
	if err != nil || !hasRecoveryTarget {
		return "", err
	}
	err = queryRow(ctx, endpoints.DSN, "SELECT pg_current_wal_lsn()::text", &targetLSN)
	return targetLSN, errors.Join(err, os.Remove(filepath.Join(snapshotPath, "standby.signal")))
}

// acceptRollForward requires that the primary at dsn stays fenced, and then runs the operator's statement.
func (r *run) acceptRollForward(ctx context.Context, dsn string) error {
	if err := errors.Join(r.waitForCondition(ctx, dsn, "mode = 'held' FROM lagproof.fence"),
		host.Sleep(ctx, fencedRestoreDuration)); err != nil {
		return err
	}
	var isAccepted bool
	if err := queryRow(ctx, dsn, "UPDATE lagproof.fence SET phase = 'roll_forward_accepted' "+
		"WHERE mode = 'held' AND phase <> 'rolling_forward' RETURNING true", &isAccepted); err != nil {
		return fmt.Errorf("a restore to a recovery target did not stay fenced for %s: %w", fencedRestoreDuration, err)
	}
	return nil
}

// wipeLoggedPrimary empties the databases of nodes once the log has every acknowledged write. Without both servers,
// nothing could recover a later one.
func (r *run) wipeLoggedPrimary(ctx context.Context, dsn string, nodes []string) error {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	// Every client transaction inserts into this table.
	if _, err := connection.Exec(ctx, "BEGIN; LOCK scan_event IN SHARE MODE"); err != nil {
		return err
	}
	err = r.waitForMatch(ctx)
	for _, node := range nodes {
		err = errors.Join(err, r.runDev(ctx, "fault", "wipe", node, onlyDatabaseOption))
	}
	return err
}

func copyDirectory(ctx context.Context, destination, source string) error {
	if output, err := exec.CommandContext(ctx, "cp", "-aT", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", source, err, output)
	}
	return nil
}

// prepareArchiveRecovery makes a data directory start as a point-in-time restore does. targetLSN may be empty.
func prepareArchiveRecovery(directory, targetLSN string) error {
	slotPaths, err := filepath.Glob(filepath.Join(directory, "pg_replslot", "lagproof_*"))
	for _, path := range slotPaths {
		if filepath.Base(path) != devcluster.HistorySlot {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	settingsPath := filepath.Join(directory, "postgresql.auto.conf")
	settings, readErr := os.ReadFile(settingsPath)
	settings = fmt.Appendf(settings,
		"restore_command = 'false'\nrecovery_target_lsn = '%s'\nrecovery_target_action = promote\n", targetLSN)
	return errors.Join(err, readErr, os.WriteFile(settingsPath, settings, 0o600),
		os.Link(filepath.Join(directory, "PG_VERSION"), filepath.Join(directory, "recovery.signal")))
}

// waitForCondition repeats "SELECT condition" at dsn until it is true.
func (r *run) waitForCondition(ctx context.Context, dsn, condition string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.schedule.recoveryTimeout)
	defer cancel()
	poller := r.newClient(0)
	defer poller.closeConnections()
	for isMet := false; !isMet; {
		if host.Sleep(ctx, flapInterval) != nil {
			return errors.Join(fmt.Errorf("%s did not hold within %s", condition, r.schedule.recoveryTimeout), err)
		}
		if connection := poller.getConnection(ctx, dsn); connection != nil {
			err = connection.QueryRow(ctx, "SELECT "+condition).Scan(&isMet)
		}
	}
	return nil
}

// joinRestoredDisks returns the commits of a copy whose servers were restored. Each of disks begins with part of its
// predecessor, and repeats the rest in other transactions. Those are left out, and must end with the predecessor's rows.
func (r *run) joinRestoredDisks(disks []history.Disk) history.Disk {
	joined := disks[0]
	for index, disk := range disks[1:] {
		lost, end := disks[index].Commits, 0
		for end < min(len(lost), len(disk.Commits)) && lost[end].At.Equal(disk.Commits[end].At) {
			end++
		}
		for next := end; next < len(disk.Commits) && !disk.Commits[next].IsFromClient; next++ {
			if row := disk.Commits[next].Row; row.State == history.StatePrimary && row != disk.Commits[next-1].Row {
				end = next + 1
			} else if row.State != history.StatePrimary && disk.Commits[next-1].Row.State == history.StatePrimary {
				break
			}
		}
		if disk.Commits[end-1].Digest != lost[len(lost)-1].Digest {
			r.recordLoss("restore %d of %s at %s did not return to the rows that it had lost", index+1, disk.Shard, disk.Site)
		}
		joined.Commits = slices.Concat(joined.Commits, disk.Commits[end:])
	}
	return joined
}
