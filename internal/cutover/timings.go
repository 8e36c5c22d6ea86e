package cutover

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Timing summarizes how long one part of the pause took on each shard or gateway.
type Timing struct {
	MedianMilliseconds float64 `json:"median_ms"`
	MaxMilliseconds    float64 `json:"max_ms"`
	// Slowest names the shard or gateway that took MaxMilliseconds.
	Slowest string `json:"slowest,omitempty"`
	// SubjectMilliseconds has the duration on each shard or gateway, if there are several.
	SubjectMilliseconds map[string]float64 `json:"each_ms,omitempty"`
}

type durationSample struct {
	subject  string
	duration time.Duration
}

// timingRecorder collects durations by the name of their part. It is safe for concurrent use.
type timingRecorder struct {
	mutex   sync.Mutex
	samples map[string][]durationSample
}

func (r *timingRecorder) addDuration(part, subject string, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.samples == nil {
		r.samples = map[string][]durationSample{}
	}
	r.samples[part] = append(r.samples[part], durationSample{subject, duration})
}

func (r *timingRecorder) summarize() map[string]Timing {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	toMilliseconds := func(sample durationSample) float64 {
		return float64(sample.duration/(100*time.Microsecond)) / 10
	}
	timings := map[string]Timing{}
	for part, samples := range r.samples {
		slices.SortFunc(samples, func(left, right durationSample) int {
			return cmp.Compare(left.duration, right.duration)
		})
		slowest := samples[len(samples)-1]
		timing := Timing{
			MedianMilliseconds: toMilliseconds(samples[len(samples)/2]), MaxMilliseconds: toMilliseconds(slowest),
			Slowest: slowest.subject,
		}
		if len(samples) > 1 {
			timing.SubjectMilliseconds = map[string]float64{}
			for _, sample := range samples {
				timing.SubjectMilliseconds[sample.subject] = toMilliseconds(sample)
			}
		}
		timings[part] = timing
	}
	return timings
}

// measureDuration runs operation and stores how long it took in duration.
func measureDuration(duration *time.Duration, operation func() error) error {
	defer func(startTime time.Time) { *duration = time.Since(startTime) }(time.Now())
	return operation()
}
