package verify

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

const (
	backupPollInterval = 100 * time.Millisecond
	// backupDelayFactor keeps the backups of a large ledger to a small share of the time.
	backupDelayFactor = 10
)

// maintainBackup restores lagproof.mismatch_backup to the ledger, and then keeps it current.
func (v *Verifier) maintainBackup(ctx context.Context) error {
	var savedRevision uint64
	var savedOIDs []uint32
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
		replacedOIDs := v.collectReplacedOIDs(ctx)
		if revision != savedRevision || !slices.Equal(replacedOIDs, savedOIDs) {
			if err := v.saveBackup(ctx, replacedOIDs); err != nil {
				return err
			}
			savedRevision, savedOIDs = revision, replacedOIDs
		}
		delay = max(backupPollInterval, backupDelayFactor*time.Since(startTime))
	}
	return ctx.Err()
}

// HasReplacedDamage reports whether the application has updated or deleted a damaged row of table, which has no key.
// Unlike the digest index, it remembers that while the primary has an open mismatch.
func (v *Verifier) HasReplacedDamage(table digestindex.Table) bool {
	_, isRemembered := v.replacedOIDs.Load(table.Catalog.OID)
	return isRemembered || table.DamageWritePass != 0
}

// collectReplacedOIDs returns, in order, the tables for which HasReplacedDamage is true, if the primary has a mismatch.
func (v *Verifier) collectReplacedOIDs(ctx context.Context) (oids []uint32) {
	if v.service.ledger.GetCounts().Mismatches[v.state.PrimarySite] == 0 {
		v.replacedOIDs.Clear()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, backupPollInterval)
	defer cancel()
	if index, err := v.service.hasher.WaitForIndex(ctx); err == nil {
		tables, _ := index.GetTables()
		for _, table := range tables {
			if table.DamageWritePass != 0 {
				v.replacedOIDs.Store(table.Catalog.OID, nil)
			}
		}
	}
	for oid := range v.replacedOIDs.Range {
		oids = append(oids, oid.(uint32))
	}
	slices.Sort(oids)
	return oids
}

// loadBackup returns the last backup within epochs, or the zero value.
func (s *Service) loadBackup(ctx context.Context, epochs epochRange) (ledger.Backup, error) {
	const backupSQL = "SELECT content FROM lagproof.mismatch_backup WHERE epoch BETWEEN $1 AND $2 ORDER BY epoch DESC LIMIT 1"
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	var content []byte
	err := s.markerPool.QueryRow(ctx, backupSQL, epochs.First, epochs.Last).Scan(&content)
	if errors.Is(err, pgx.ErrNoRows) {
		return ledger.Backup{}, nil
	} else if err != nil {
		return ledger.Backup{}, err
	}
	return compressed.Unmarshal[ledger.Backup](content)
}

func (v *Verifier) restoreBackup(ctx context.Context) error {
	backup, err := v.service.loadBackup(ctx, epochRange{First: v.state.Epoch, Last: v.state.Epoch})
	if err != nil {
		return err
	}
	for _, oid := range backup.ReplacedOIDs {
		v.replacedOIDs.Store(oid, nil)
	}
	restoredCount, err := v.service.ledger.RestoreBackup(backup)
	if restoredCount > 0 {
		v.env.Logger.Warn("restored open mismatches that the ledger had lost", "mismatch_count", restoredCount)
	}
	if err != nil {
		return err
	}
	return v.inheritOverwritten(ctx)
}

func (v *Verifier) saveBackup(ctx context.Context, replacedOIDs []uint32) error {
	backup, err := v.service.ledger.CreateBackup(v.state.PrimarySite)
	if err != nil {
		return err
	}
	backup.ReplacedOIDs = replacedOIDs
	return v.service.storeBackup(ctx, v.state.Epoch, backup)
}

func (s *Service) storeBackup(ctx context.Context, epoch uint64, backup ledger.Backup) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	if len(backup.Mismatches)+len(backup.History) == 0 {
		_, err := s.markerPool.Exec(ctx, "DELETE FROM lagproof.mismatch_backup")
		return err
	}
	content, err := compressed.Marshal(backup)
	if err == nil {
		_, err = s.markerPool.Exec(ctx, `INSERT INTO lagproof.mismatch_backup VALUES ($1, $2)
			ON CONFLICT (epoch) DO UPDATE SET content = excluded.content`, epoch, content)
	}
	return err
}
