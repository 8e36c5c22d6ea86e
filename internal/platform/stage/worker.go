package stage

import (
	"context"
	"sync"
	"time"
)

// clockStart makes time.Since read only the monotonic clock, which halves the cost of Set.
var clockStart = time.Now()

type workerContextKey struct{}

// Worker accounts for the time of one goroutine. The methods of a nil Worker do nothing.
type Worker struct {
	recorder *Recorder
	stage    Name
	site     string

	mutex     sync.Mutex
	activity  Activity
	since     time.Duration
	durations [activityCount]time.Duration
}

// StartWorker starts to account the caller's time to stage, as Computing, until Stop. GetWorker finds the worker in the
// returned context. The worker is nil if ctx has no Recorder.
func StartWorker(ctx context.Context, stage Name) (context.Context, *Worker) {
	return StartSiteWorker(ctx, stage, "")
}

// StartSiteWorker is StartWorker for work on behalf of another site, such as a transfer to it.
func StartSiteWorker(ctx context.Context, stage Name, site string) (context.Context, *Worker) {
	recorder := getRecorder(ctx)
	if recorder == nil {
		return ctx, nil
	}
	worker := &Worker{recorder: recorder, stage: stage, site: site, since: time.Since(clockStart)}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.workers[worker] = struct{}{}
	return context.WithValue(ctx, workerContextKey{}, worker), worker
}

// GetWorker returns the worker of ctx, or nil.
func GetWorker(ctx context.Context) *Worker {
	worker, _ := ctx.Value(workerContextKey{}).(*Worker)
	return worker
}

// Set accounts the time from now on to activity, and returns the previous activity. It reads the clock, so call it for
// each batch or blocking call, not for each row.
func (w *Worker) Set(activity Activity) (previous Activity) {
	if w == nil {
		return activity
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous = w.activity
	if activity != previous {
		w.advanceLocked()
		w.activity = activity
	}
	return previous
}

// Lock locks mutex, and accounts a wait for it to WaitOther.
func (w *Worker) Lock(mutex *sync.Mutex) {
	if !mutex.TryLock() {
		defer w.Set(w.Set(WaitOther))
		mutex.Lock()
	}
}

// Enter sets the activity of the worker of ctx until the returned function is called:
//
//	defer stage.Enter(ctx, stage.WaitPacing)()
func Enter(ctx context.Context, activity Activity) (restore func()) {
	worker := GetWorker(ctx)
	previous := worker.Set(activity)
	return func() { worker.Set(previous) }
}

// Stop ends the accounting.
func (w *Worker) Stop() {
	if w == nil {
		return
	}
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	if _, isRunning := w.recorder.workers[w]; isRunning {
		w.moveDurations(w.recorder.totals)
		delete(w.recorder.workers, w)
	}
}

func (w *Worker) advanceLocked() {
	now := time.Since(clockStart)
	w.durations[w.activity] += now - w.since
	w.since = now
}

// moveDurations adds the time since its last call to totals, including that of the current activity.
func (w *Worker) moveDurations(totals map[Account]time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advanceLocked()
	for activity, duration := range w.durations {
		if duration > 0 {
			totals[Account{Stage: w.stage, Site: w.site, Activity: Activity(activity)}] += duration
		}
	}
	clear(w.durations[:])
}
