package scrub

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// batchesPerWorker lets a connection read further batches while earlier ones wait for their markers.
const batchesPerWorker = 4

// readMissedRows reads the row versions that a gap wrote. It is not paced: it reads no more than the application wrote, and
// the replicas may serve no reads until it ends.
func (s *tableScrubber) readMissedRows(ctx context.Context) error {
	return readConcurrently(ctx, s, s.index.ListMissedBatches, s.readMissedBatch)
}

// readConcurrently calls read for each batch that list finds in the table of s.
func readConcurrently[Batch any](ctx context.Context, s *tableScrubber,
	list func(digestindex.TableID, func(Batch) error) error, read func(context.Context, Batch) error) error {
	defer stage.Enter(ctx, stage.WaitOutput)()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(batchesPerWorker * s.service.env.Config.Scrub.Workers)
	listError := list(s.table.ID, func(batch Batch) error {
		group.Go(func() error {
			ctx, worker := stage.StartWorker(groupContext, stage.Scrub)
			defer worker.Stop()
			return read(ctx, batch)
		})
		return groupContext.Err()
	})
	return cmp.Or(group.Wait(), listError)
}

func (s *tableScrubber) readMissedBatch(ctx context.Context, batch digestindex.MissedBatch) error {
	ctids := make([]string, len(batch.Locations))
	for index, location := range batch.Locations {
		ctids[index] = location.String()
	}
	var chunk *digestindex.Chunk
	read := func(reader *scanReader) (err error) {
		if chunk, err = digestindex.NewChunk(s.table); err != nil {
			return err
		}
		chunk.Reserve(len(ctids))
		if err = reader.reader.ReadLocations(ctx, ctids, reader.getRowHandler(ctx, chunk)); isDamage(err) {
			return errMissedRowIsUnreadable
		}
		return err
	}
	err := s.runScan(ctx, read, func(scan *digestindex.Scan) error { return scan.MergeMissedRows(chunk, batch) })
	if errors.Is(err, errMissedRowIsUnreadable) {
		return s.index.AbandonMissedBatch(s.table.ID, batch)
	}
	return err
}

var errMissedRowIsUnreadable = errors.New("a row that the gap wrote is unreadable")
