package process

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// SetSoftMemoryLimit limits the Go runtime to minBytes, or to one and a half times its live data if that is more.
// Under a fixed limit near the live data, the garbage collector would run continuously.
func SetSoftMemoryLimit(minBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveBytes := int64(samples[0].Value.Uint64())
	debug.SetMemoryLimit(max(minBytes, liveBytes+liveBytes/2))
	// The next collection frees this object, and so repeats the call.
	runtime.AddCleanup(new(*byte), SetSoftMemoryLimit, minBytes)
}
