package scrub

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	// readBackDelay is how long after a page was added the loaders have usually filled it and committed. A row that
	// arrives later costs a read by key.
	readBackDelay = 2 * time.Second
	// openPageCount is the number of last pages that a pass leaves to the loaders.
	openPageCount = 2
)

// readBehindLoaders extends a pass that has LacksInserts by the pages that the initial copy has filled, and reads them. After
// the load it reads the rest, and begins the key pass.
func (s *tableScrubber) readBehindLoaders(ctx context.Context) error {
	measured := *s.table.Catalog
	if err := catalog.MeasureSizes(ctx, s.service.pool, []*catalog.Table{&measured}); err != nil {
		return err
	}
	isLoading := s.table.Fingerprint.IsLoading
	if isLoading {
		measured.PageCount = max(measured.PageCount-openPageCount, 0)
		if hasEnded, err := s.waitForLoaders(ctx); err != nil || hasEnded {
			return err
		}
	}
	if _, err := s.index.SetPassPages(s.table.ID, uint32(measured.PageCount), measured.SizeBytes); err != nil {
		return err
	}
	table, err := s.index.GetTable(s.table.ID)
	if err == nil {
		err = s.readPendingPages(ctx, table)
	}
	if err != nil {
		return err
	} else if isLoading {
		s.service.readBackBytes.Add(float64(max(table.Pass.SizeBytes-table.Pass.GetReadBytes(), 0)))
		return nil
	}
	return s.index.BeginKeyPass(s.table.ID)
}

// waitForLoaders returns after readBackDelay, or as soon as the table's load has ended.
func (s *tableScrubber) waitForLoaders(ctx context.Context) (hasEnded bool, err error) {
	defer stage.Enter(ctx, stage.WaitInput)()
	for deadline := time.Now().Add(readBackDelay); err == nil && time.Now().Before(deadline); err = host.Sleep(ctx, minRetryDelay) {
		if table, err := s.index.GetTable(s.table.ID); err != nil || !table.Fingerprint.IsLoading {
			return true, err
		}
	}
	return false, err
}
