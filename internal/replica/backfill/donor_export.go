package backfill

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
)

// A lease on the snapshot of a table without a key lasts as long as the snapshot has been open, up to maxExportLease.
// So a link break loses no long load, and a target that never returns at most doubles the snapshot's duration.
const (
	minExportLease      = 5 * time.Second
	maxExportLease      = 15 * time.Minute
	exportCheckInterval = 50 * time.Millisecond
	// After maxRenewalDelay without a renewal, a snapshot ends as soon as a statement waits for its lock.
	maxRenewalDelay = 3 * leaseInterval
)

const isBlockingQuery = `SELECT EXISTS (
	SELECT FROM pg_locks WHERE CASE WHEN NOT granted THEN pg_backend_pid() = ANY (pg_blocking_pids(pid)) END)`

// export is an open exportedSnapshot. Donor.exportsMutex guards leaseExpiries and renewalTime.
type export struct {
	exportedSnapshot
	version   string
	hasKey    bool
	startTime time.Time
	// leaseExpiries has the sites that hold a lease.
	leaseExpiries map[string]time.Time
	renewalTime   time.Time
}

func (e *export) renewLease(site string) {
	duration := minExportLease
	if !e.hasKey {
		duration = min(max(time.Since(e.startTime), duration), maxExportLease)
	}
	e.leaseExpiries[site], e.renewalTime = time.Now().Add(duration), time.Now()
}

// handleExport shares the snapshot of a table without a key between targets, so that they can share its chunks.
func (d *Donor) handleExport(ctx context.Context, request exportRequest) (exportedSnapshot, error) {
	if err := d.exportAdmission.Acquire(ctx, 1); err != nil {
		return exportedSnapshot{}, err
	}
	defer d.exportAdmission.Release(1)
	if open := d.joinExport(request); open != nil {
		return open.exportedSnapshot, nil
	}
	// The snapshot outlasts this call, unless the caller leaves before it is open.
	holdCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	opened, failure := make(chan exportedSnapshot, 1), make(chan error, 1)
	go func() {
		defer cancel()
		defer context.AfterFunc(d.lifetime, cancel)()
		failure <- d.holdExport(holdCtx, request, opened)
	}()
	select {
	case exported := <-opened:
		return exported, nil
	case err := <-failure:
		return exportedSnapshot{}, err
	}
}

func (d *Donor) joinExport(request exportRequest) *export {
	d.exportsMutex.Lock()
	defer d.exportsMutex.Unlock()
	for _, open := range d.exports {
		if !open.hasKey && open.version == request.Version && open.Floor >= request.MinFloor {
			open.renewLease(request.Site)
			return open
		}
	}
	return nil
}

// holdExport sends a new snapshot to opened, and keeps it and a lock on its table until no site has a lease.
func (d *Donor) holdExport(ctx context.Context, request exportRequest, opened chan<- exportedSnapshot) error {
	open := &export{
		version: request.Version, hasKey: len(request.Table.KeyColumns) > 0, leaseExpiries: map[string]time.Time{},
	}
	open.Floor = max(request.Floor, d.getLatestBarrierPosition())
	return d.readPool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		return snapshot.Read(ctx, conn.Conn(), request.Table, func(reader *snapshot.Reader) error {
			if err := checkVersion(ctx, conn, request.Table, request.Version); err != nil {
				return err
			}
			if err := conn.QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&open.Name); err != nil {
				return fmt.Errorf("export a snapshot: %w", err)
			}
			// The marker gives even an idle log a transaction that the snapshot lacks.
			if err := control.EmitMarker(ctx, d.controlPool, control.NewMarker(change.MarkerBarrier, nil)); err != nil {
				return err
			}
			open.Snapshot, open.startTime = reader.Snapshot, time.Now()
			open.renewLease(request.Site)
			d.exportsMutex.Lock()
			d.exports[open.Name] = open
			d.exportsMutex.Unlock()
			opened <- open.exportedSnapshot
			return d.waitForLeases(ctx, conn, open)
		})
	})
}

// waitForLeases returns once open, which conn holds, is no longer needed.
func (d *Donor) waitForLeases(ctx context.Context, conn *pgxpool.Conn, open *export) error {
	defer func() {
		d.exportsMutex.Lock()
		defer d.exportsMutex.Unlock()
		delete(d.exports, open.Name)
	}()
	for isBlocking := false; !isBlocking; {
		if err := host.Sleep(ctx, exportCheckInterval); err != nil {
			return err
		}
		hasLease, renewalAge := d.expireLeases(open)
		if !hasLease {
			break
		}
		if renewalAge > maxRenewalDelay {
			if err := cmp.Or(conn.QueryRow(ctx, isBlockingQuery).Scan(&isBlocking), host.Sleep(ctx, maxSnapshotPollInterval)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Donor) expireLeases(open *export) (hasLease bool, renewalAge time.Duration) {
	d.exportsMutex.Lock()
	defer d.exportsMutex.Unlock()
	maps.DeleteFunc(open.leaseExpiries, func(_ string, expiry time.Time) bool { return time.Now().After(expiry) })
	if len(open.leaseExpiries) == 0 {
		// No site may join it now.
		delete(d.exports, open.Name)
	}
	return len(open.leaseExpiries) > 0, time.Since(open.renewalTime)
}

// handleLease ignores a snapshot that has ended. A read in it fails.
func (d *Donor) handleLease(_ context.Context, request leaseRequest) (rpc.Empty, error) {
	d.exportsMutex.Lock()
	defer d.exportsMutex.Unlock()
	switch open := d.exports[request.Name]; {
	case open == nil:
	case request.IsRelease:
		delete(open.leaseExpiries, request.Site)
	default:
		open.renewLease(request.Site)
	}
	return rpc.Empty{}, nil
}
