package recovery

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// LoggedLSNSequence is NULL in a schema that its agent has not upgraded yet.
const LoggedLSNSequence = "to_regclass('lagproof.logged_lsn')"

// RecordLoggedLSN stores in the primary that it holds every transaction that committed before loggedLSN. The caller may
// log those once the WAL through recordEndLSN survives a failover.
func RecordLoggedLSN(ctx context.Context, querier postgres.Querier) (loggedLSN, recordEndLSN change.LSN, err error) {
	err = querier.QueryRow(ctx, `
		SELECT coalesce(logged_lsn, 0), CASE WHEN logged_lsn IS NULL THEN 0 ELSE (pg_current_wal_insert_lsn() - '0/0')::int8 END
		FROM setval(`+LoggedLSNSequence+`, (pg_current_wal_insert_lsn() - '0/0')::int8) AS logged_lsn,
			setval(to_regclass('lagproof.logged_xid'), pg_current_xact_id()::text::int8) AS logged_xid`,
	).Scan((*uint64)(&loggedLSN), (*uint64)(&recordEndLSN))
	if err != nil {
		return 0, 0, fmt.Errorf("write lagproof.logged_lsn: %w", err)
	}
	return loggedLSN, recordEndLSN, nil
}

// ResetLoggedLSN must precede the first anchor of a slot, because the old value can belong to another server's WAL.
func ResetLoggedLSN(ctx context.Context, querier postgres.Querier) error {
	_, err := querier.Exec(ctx, "SELECT setval("+LoggedLSNSequence+", 0)")
	return err
}

// ErrUnrelatedTimeline reports that a timeline does not descend from another.
var ErrUnrelatedTimeline = errors.New("does not descend from timeline")

// noRecoveryTarget is the reason that PostgreSQL records, untranslated, for a timeline that began at the end of the WAL.
const noRecoveryTarget = "no recovery target specified"

// ErrHistoryRefused reports a server that does not tell where its timelines began, as some managed services do not.
var ErrHistoryRefused = errors.New("the server refuses TIMELINE_HISTORY")

// timelineSwitch is a line of a timeline's history.
type timelineSwitch struct {
	parentTimeline int32
	lsn            change.LSN
	reason         string
}

// ReadSwitchLSN returns the end of the WAL that currentTimeline inherited from earlierTimeline.
func ReadSwitchLSN(
	ctx context.Context, database postgres.Database, earlierTimeline, currentTimeline int32,
) (change.LSN, error) {
	switches, err := readTimelineHistory(ctx, database, currentTimeline)
	if err != nil {
		return 0, err
	}
	for _, entry := range switches {
		if entry.parentTimeline == earlierTimeline {
			return entry.lsn, nil
		}
	}
	return 0, fmt.Errorf("timeline %d %w %d", currentTimeline, ErrUnrelatedTimeline, earlierTimeline)
}

// ReadRecoveryTarget returns PostgreSQL's description of the first recovery target at which the server has stopped since
// earlierTimeline, or "" if there was none.
func ReadRecoveryTarget(
	ctx context.Context, database postgres.Database, earlierTimeline, currentTimeline int32,
) (string, error) {
	if currentTimeline <= earlierTimeline {
		return "", nil
	}
	switches, err := readTimelineHistory(ctx, database, currentTimeline)
	for _, entry := range switches {
		if entry.parentTimeline >= earlierTimeline && entry.reason != noRecoveryTarget {
			return entry.reason, nil
		}
	}
	return "", err
}

func readTimelineHistory(ctx context.Context, database postgres.Database, timeline int32) (switches []timelineSwitch, err error) {
	config, err := postgres.ParseConfig(database, component)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["replication"] = "database"
	connection, err := pgconn.ConnectConfig(ctx, &config.Config)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(connection)
	history, err := pglogrepl.TimelineHistory(ctx, connection, timeline)
	if code := postgres.GetSQLState(err); code == pgerrcode.InsufficientPrivilege || code == pgerrcode.FeatureNotSupported {
		err = fmt.Errorf("%w: %w", ErrHistoryRefused, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read the history of timeline %d: %w", timeline, err)
	}
	for line := range strings.Lines(string(history.Content)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		parentTimeline, numberError := strconv.ParseInt(fields[0], 10, 32)
		lsn, lsnError := pglogrepl.ParseLSN(fields[1])
		if err := errors.Join(numberError, lsnError); err != nil {
			return nil, fmt.Errorf("parse the history of timeline %d: %w", timeline, err)
		}
		switches = append(switches, timelineSwitch{int32(parentTimeline), lsn, strings.Join(fields[2:], " ")})
	}
	return switches, nil
}
