package control

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

var standbyCountPattern = regexp.MustCompile(`^\s*(?i:any|first)?\s*(\d+)\s*\(`)

// Standbys describes a primary server's synchronous standbys. lagproof's own replication connections, which
// synchronous_standby_names = '*' also matches, are never among them.
type Standbys struct {
	// Names is the value of synchronous_standby_names.
	Names string
	// HasPhysical is true if commits wait for a connected physical standby.
	HasPhysical bool

	canReadProgress bool
	// flushedLSNs holds the primary's location, then those of the synchronous standbys in descending order.
	flushedLSNs []uint64
}

// standbysSQL avoids the view pg_stat_replication, which would also scan the activity of every connection.
// sync_state and flush_lsn are NULL for a role without pg_read_all_stats.
const standbysSQL = `
	SELECT current_setting('synchronous_standby_names'), pg_has_role('pg_read_all_stats', 'usage'),
		count(*) FILTER (WHERE slot_type IS DISTINCT FROM 'logical') > 0,
		(pg_current_wal_flush_lsn() - '0/0') || array_agg(flush_lsn - '0/0' ORDER BY flush_lsn DESC) FILTER (WHERE flush_lsn IS NOT NULL)
	FROM pg_stat_get_wal_senders() LEFT JOIN pg_get_replication_slots() ON active_pid = pid
	WHERE current_setting('synchronous_standby_names') <> '' AND coalesce(sync_state, 'sync') IN ('sync', 'quorum')
		AND (slot_type = 'logical' AND starts_with(slot_name, '` + SlotPrefix + `')) IS NOT TRUE`

// ReadStandbys reads the synchronous standbys of a server that is not in recovery.
func ReadStandbys(ctx context.Context, querier postgres.Querier) (standbys Standbys, err error) {
	err = standbys.scanRow(querier.QueryRow(ctx, standbysSQL))
	return standbys, err
}

// QueueStandbys is ReadStandbys as a part of batch.
func QueueStandbys(batch *pgx.Batch, standbys *Standbys) {
	batch.Queue(standbysSQL).QueryRow(standbys.scanRow)
}

func (s *Standbys) scanRow(row pgx.Row) error {
	if err := row.Scan(&s.Names, &s.canReadProgress, &s.HasPhysical, &s.flushedLSNs); err != nil {
		return fmt.Errorf("read the synchronous standbys: %w", err)
	}
	return nil
}

// GetRequiredCount returns how many standbys must flush a commit.
func (s Standbys) GetRequiredCount() int {
	if strings.TrimSpace(s.Names) == "" {
		return 0
	}
	if match := standbyCountPattern.FindStringSubmatch(s.Names); match != nil {
		count, _ := strconv.Atoi(match[1])
		return count
	}
	return 1
}

// GetReplicatedLSN returns the end of the WAL that survives a failover, or zero if too few standbys are connected.
func (s Standbys) GetReplicatedLSN() (change.LSN, error) {
	switch requiredCount := s.GetRequiredCount(); {
	case requiredCount > 0 && !s.canReadProgress:
		return 0, errors.New(
			"the progress of the synchronous standby is not visible: grant pg_read_all_stats to lagproof's role",
		)
	case requiredCount >= len(s.flushedLSNs):
		return 0, nil
	default:
		return change.LSN(s.flushedLSNs[requiredCount]), nil
	}
}

// GetFlushedLSN returns the end of the WAL that the primary itself has flushed.
func (s Standbys) GetFlushedLSN() change.LSN { return change.LSN(s.flushedLSNs[0]) }
