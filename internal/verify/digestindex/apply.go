package digestindex

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// Apply adds changes of the committed transaction xid, which bring the feed to cursor, and retains them. It ignores a
// table that the index does not have: the first scrub pass of that table will read the result.
func (x *Index) Apply(xid change.XID, changes []change.Change, cursor Cursor) error {
	if err := context.Cause(x.store.ctx); err != nil || !x.queue.addFragment(xid, changes, cursor) {
		return err
	}
	return x.resolve(x.getFeedAccess())
}

// ResolveContinuously completes the work that Apply defers, until ctx ends or the index stops. The feed then decodes the
// next batch meanwhile, and waits only at a checkpoint or a full queue.
func (x *Index) ResolveContinuously(ctx context.Context) {
	ctx, worker := stage.StartWorker(ctx, stage.Hashing)
	defer worker.Stop()
	for err := error(nil); err == nil; {
		worker.Set(stage.WaitInput)
		if err = x.queue.waitForBatch(ctx); err == nil {
			worker.Set(stage.Computing)
			err = x.resolve(access{index: x, worker: worker})
		}
	}
}

// SetFeedWorker names the worker whose waits in Apply, Seal and Summarize are accounted.
func (x *Index) SetFeedWorker(worker *stage.Worker) { x.feedWorker.Store(worker) }

func (x *Index) getFeedAccess() access { return access{index: x, worker: x.feedWorker.Load()} }

// resolve gives the rows and trees the effects of every change that was applied before the call.
func (x *Index) resolve(caller access) error {
	getTakenCount := func() int { return x.queue.takenCount }
	takenCount := readQueue(&x.queue, getTakenCount)
	caller.worker.Lock(&x.resolveMutex)
	defer x.resolveMutex.Unlock()
	if readQueue(&x.queue, getTakenCount) != takenCount {
		return context.Cause(x.store.ctx)
	}
	return x.resolveAndUpdate(caller, func() error { return nil })
}

// resolveAndUpdate resolves the queue, and calls modify before it releases the mutex. The caller holds resolveMutex.
// The batch is hashed and fetched without the mutex, and then takes effect at once, together with its cursor.
func (x *Index) resolveAndUpdate(caller access, modify func() error) error {
	// The other callers of resolve rely on this batch.
	caller.isScan = false
	return caller.update(func() error {
		batch := &x.batch
		after := batch.start(&x.queue)
		batch.bindChanges()
		if len(batch.operations) > 0 {
			caller.Unlock()
			batch.hashOperations()
			caller.Lock()
		}
		if err := x.rows.fetchRowsUnlocked(batch.lookups, caller); err != nil {
			return err
		}
		x.state.Cursor, x.state.Horizon, x.state.InvisibleXIDs = after.cursor, after.horizon, after.visibility.invisibleXIDs
		if err := x.store.fail(batch.finish()); err != nil {
			return err
		}
		return modify()
	})
}
