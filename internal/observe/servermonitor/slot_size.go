package servermonitor

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// SlotSizeMargin is the factor by which max_slot_wal_keep_size should exceed the WAL of the longest write transaction.
	SlotSizeMargin = 2
	// maxEvidenceAge covers a weekly batch.
	maxEvidenceAge = 8 * 24 * time.Hour
)

// transactionSample has the bounds of a snapshot, whose xmin is the oldest open write transaction of any database.
type transactionSample struct {
	walSample
	xmin, xmax uint64
}

// peak is the greatest value of the last maxEvidenceAge.
type peak struct {
	value float64
	time  time.Time
}

func (p *peak) recordValue(value float64, now time.Time) {
	if value >= p.value || now.Sub(p.time) > maxEvidenceAge {
		*p = peak{value, now}
	}
}

// transactionHistory measures write transactions without pg_stat_activity, which is slow with thousands of sessions.
type transactionHistory struct {
	// samples are those that the oldest open write transaction precedes.
	samples []transactionSample
	// seconds is the longest duration of one, and walBytes the most WAL that the server wrote during one.
	seconds, walBytes peak
}

func (h *transactionHistory) recordSample(current transactionSample) {
	h.samples = append(h.samples, current)
	for len(h.samples) > 1 && h.samples[0].xmax <= current.xmin {
		h.samples = h.samples[1:]
	}
	h.seconds.recordValue(current.time.Sub(h.samples[0].time).Seconds(), current.time)
	h.walBytes.recordValue(current.lsn-h.samples[0].lsn, current.time)
}

// computeRequiredBytes also allows for a repetition of the longest transaction at walBytesPerSecond.
func (h *transactionHistory) computeRequiredBytes(walBytesPerSecond float64) float64 {
	return SlotSizeMargin * max(h.walBytes.value, h.seconds.value*walBytesPerSecond)
}

func (s Slot) describeSize() string {
	return fmt.Sprintf("max_slot_wal_keep_size is %s, but a write transaction has lasted %s, and the slot keeps all WAL "+
		"meanwhile; raise it to %s or more, or shorten that transaction",
		humanize.IBytes(uint64(s.LimitBytes)), time.Duration(s.LongestTransactionSeconds)*time.Second,
		humanize.IBytes(uint64(s.RequiredBytes)))
}
