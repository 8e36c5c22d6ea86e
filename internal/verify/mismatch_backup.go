package verify

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

const (
	backupPollInterval = 100 * time.Millisecond
	// backupDelayFactor keeps the backups of a large ledger to a small share of the time.
	backupDelayFactor = 10
)

// maintainBackup restores lagproof.mismatch_backup to the ledger, and then keeps it current.
func (v *Verifier) maintainBackup(ctx context.Context) error {
	savedRevision := uint64(0)
	if isRestored, _ := v.isBackupRestored.Get(); !isRestored {
		if err := v.restoreBackup(ctx); err != nil {
			return err
		}
		v.isBackupRestored.Update(func(isRestored *bool) { *isRestored = true })
	}
	for delay := time.Duration(0); host.Sleep(ctx, delay) == nil; {
		startTime := time.Now()
		revision := uint64(1)
		for _, siteRevision := range v.service.ledger.GetCounts().MismatchRevisions {
			revision += siteRevision
		}
		if revision != savedRevision {
			if err := v.saveBackup(ctx); err != nil {
				return err
			}
			savedRevision = revision
		}
		delay = max(backupPollInterval, backupDelayFactor*time.Since(startTime))
	}
	return ctx.Err()
}

func (v *Verifier) restoreBackup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	var content []byte
	err := v.service.markerPool.QueryRow(ctx, "SELECT content FROM lagproof.mismatch_backup WHERE epoch = $1",
		v.state.Epoch).Scan(&content)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	backup, err := compressed.Unmarshal[ledger.Backup](content)
	if err != nil {
		return err
	}
	restoredCount, err := v.service.ledger.RestoreBackup(backup)
	if restoredCount > 0 {
		v.env.Logger.Warn("restored open mismatches that the ledger had lost", "mismatch_count", restoredCount)
	}
	return err
}

func (v *Verifier) saveBackup(ctx context.Context) error {
	backup, err := v.service.ledger.CreateBackup(v.state.PrimarySite)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	if len(backup.Mismatches)+len(backup.History) == 0 {
		_, err = v.service.markerPool.Exec(ctx, "DELETE FROM lagproof.mismatch_backup")
		return err
	}
	content, err := compressed.Marshal(backup)
	if err == nil {
		_, err = v.service.markerPool.Exec(ctx, `INSERT INTO lagproof.mismatch_backup VALUES ($1, $2)
			ON CONFLICT (epoch) DO UPDATE SET content = excluded.content`, v.state.Epoch, content)
	}
	return err
}
