package apply

import (
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/dialect"
)

// Most of the WAL of a backlog on a large table is page images. Their size decides how much the disk and the standby must
// write, and how soon the next checkpoint begins, after which each page needs another image. LZ4 costs about as much
// processor time as it saves. Zstandard costs more, so it is used only while the commits wait for the WAL.
// See journal/decisions/replica-wal-volume.md.
const (
	// minSlowCommitDuration exceeds the latency of a disk and a standby that keep up.
	minSlowCommitDuration = 50 * time.Millisecond
	// commitAverageLength is the number of commits that the moving averages follow.
	commitAverageLength = 16
)

var (
	useLZ4ImagesSQL       = formatImageCompression("lz4", false) + " AND setting = 'off'"
	useZstandardImagesSQL = formatImageCompression("zstd", true)
)

// formatImageCompression returns a statement that has no effect if the server lacks method, or the role may not set it.
func formatImageCompression(method string, isLocal bool) string {
	return fmt.Sprintf(`SELECT set_config(name, '%[1]s', %[2]t) FROM pg_settings
		WHERE name = 'wal_compression' AND has_parameter_privilege(name, 'SET') AND '%[1]s' = ANY (enumvals)`, method, isLocal)
}

// commitAverages has the moving averages of the duration of a commit, and of the time between the ends of two.
type commitAverages struct {
	duration, interval time.Duration
	endTime            time.Time
}

func (a *commitAverages) addCommit(duration time.Duration, endTime time.Time) {
	// One idle period must not outweigh the commits that follow it.
	interval := min(endTime.Sub(a.endTime), commitAverageLength*duration)
	a.duration += (duration - a.duration) / commitAverageLength
	a.interval += (interval - a.interval) / commitAverageLength
	a.endTime = endTime
}

func (a *commitAverages) waitsForWAL() bool {
	return a.duration >= minSlowCommitDuration && 2*a.duration >= a.interval
}

// formatBegin returns beginConcurrentSQL with the compression that suits the recent commits.
func (p *Pipeline) formatBegin(writer *session) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.history.commitAverages.waitsForWAL() {
		return beginConcurrentSQL
	}
	return beginConcurrentSQL + ";" + dialect.GetVersion(writer.conn.PgConn()).Adapt(useZstandardImagesSQL)
}
