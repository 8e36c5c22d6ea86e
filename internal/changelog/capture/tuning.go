package capture

import "time"

// tuning holds the thresholds that tests and benchmarks replace. Sizes are in bytes.
type tuning struct {
	// pollInterval is how often the planner samples the server.
	pollInterval time.Duration
	// A reader is behind if it has not passed the WAL that existed minLag ago, and minStretchSize of WAL follows it.
	minLag         time.Duration
	minStretchSize uint64
	// maxStretchCallSize bounds the WAL that the SQL call of a stretch reads, including that before the stretch.
	maxStretchCallSize uint64
	// returnDelay is how long a copy's walsender must have kept up before the permanent slot replaces it.
	returnDelay time.Duration
	// retryDelay follows the failure of a temporary slot.
	retryDelay time.Duration
	// slotAdvanceInterval separates the advances of the permanent slot while no walsender reads it.
	slotAdvanceInterval time.Duration
	// restartPointDistance is the WAL between two restart points, except for SQL batches.
	restartPointDistance uint64

	// SQL batches begin at minBatchRate transactions a second, and end at half of it.
	minBatchRate  float64
	batchInterval time.Duration
	// batchTimeout ends a call that delivers nothing for one to two such periods. If the handler is the cause, the server
	// would otherwise keep the call's snapshot.
	batchTimeout time.Duration
	// batchRetryDelay follows the end of SQL batches, because each change of reader decodes some WAL twice.
	batchRetryDelay time.Duration

	// queueMemorySize is what a reader holds in memory before it waits or writes to disk.
	queueMemorySize int64
	maxReadInterval time.Duration
	// onHandover, if set, receives the kind of each reader that the decoder moves to.
	onHandover func(readerKind)
}

var defaultTuning = tuning{
	pollInterval: 200 * time.Millisecond, minLag: 500 * time.Millisecond, minStretchSize: 32 << 20, maxStretchCallSize: 512 << 20,
	returnDelay: 2 * time.Second, retryDelay: 30 * time.Second, slotAdvanceInterval: time.Second,
	restartPointDistance: 32 << 20,
	minBatchRate:         5000, batchInterval: 200 * time.Millisecond,
	batchTimeout: 4 * time.Second, batchRetryDelay: 10 * time.Second,
	queueMemorySize: 16 << 20, maxReadInterval: maxReadInterval,
}
