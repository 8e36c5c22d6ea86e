package scrub

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	minPollDelay = 2 * time.Millisecond
	maxPollDelay = 200 * time.Millisecond
)

// errLeaderIsDamaged reports pages that the server which the standby follows cannot read itself.
var errLeaderIsDamaged = errors.New("the copy's own server has a damaged page")

// versionSet holds the ctid, xmin and hash of the row versions that one snapshot sees in some pages.
type versionSet map[string]bool

// pageComparer compares a physical standby with the server that it follows, the leader. Both store a row
// version at the same ctid, but they share no snapshot.
type pageComparer struct {
	leader, standby *pgx.Conn
	// reportWait receives the duration of the current wait for the other server, and zero at its end.
	reportWait func(time.Duration)
}

// comparePages returns the number of rows that differ. A version is visible for one interval of the WAL, so if
// two reads of one server see it, a read of the other that lies between them in the WAL must see it too.
func (c *pageComparer) comparePages(
	ctx context.Context, table *catalog.Table, pages digestindex.PageRange,
) (rowCount int64, err error) {
	firstOfLeader, err := c.readLeader(ctx, table, pages)
	if err != nil {
		return 0, err
	}
	if early, err := c.readVersions(ctx, c.standby, table, pages); err == nil && maps.Equal(firstOfLeader, early) {
		return 0, nil
	}
	firstOfStandby, err := c.readStandbyAfterReplay(ctx, table, pages)
	if err != nil {
		return 0, err
	}
	if err := c.waitForLeader(ctx); err != nil {
		return 0, err
	}
	secondOfLeader, err := c.readLeader(ctx, table, pages)
	if err != nil {
		return 0, err
	}
	secondOfStandby, err := c.readStandbyAfterReplay(ctx, table, pages)
	if err != nil {
		return 0, err
	}
	return countDifferingRows([2]versionSet{firstOfLeader, secondOfLeader}, [2]versionSet{
		firstOfStandby, secondOfStandby,
	}), nil
}

// countDifferingRows counts each ctid with a version that both reads of one server have, and no read of the other.
func countDifferingRows(leader, standby [2]versionSet) int64 {
	differingIDs := map[string]bool{}
	for _, pair := range [][2][2]versionSet{{leader, standby}, {standby, leader}} {
		own, other := pair[0], pair[1]
		for version := range own[0] {
			if own[1][version] && !other[0][version] && !other[1][version] {
				tupleID, _, _ := strings.Cut(version, " ")
				differingIDs[tupleID] = true
			}
		}
	}
	return int64(len(differingIDs))
}

func (c *pageComparer) readLeader(
	ctx context.Context, table *catalog.Table, pages digestindex.PageRange,
) (versionSet, error) {
	versions, err := c.readVersions(ctx, c.leader, table, pages)
	if isDamage(err) {
		return nil, errLeaderIsDamaged
	}
	return versions, err
}

// readStandbyAfterReplay returns no rows for pages of which one is unreadable.
func (c *pageComparer) readStandbyAfterReplay(
	ctx context.Context, table *catalog.Table, pages digestindex.PageRange,
) (versionSet, error) {
	if err := c.waitForReplay(ctx); err != nil {
		return nil, err
	}
	versions, err := c.readVersions(ctx, c.standby, table, pages)
	if isDamage(err) {
		// An error that also occurs without any row is no evidence about the rows.
		return c.readVersions(ctx, c.standby, table, digestindex.PageRange{})
	}
	return versions, err
}

// waitForReplay returns once the standby shows every transaction that the leader showed before the call.
func (c *pageComparer) waitForReplay(ctx context.Context) error {
	var position string
	if err := c.leader.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&position); err != nil {
		return err
	}
	return c.pollUntil(ctx, func() (hasReplayed bool, err error) {
		const replaySQL = "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn WHERE pg_is_in_recovery()"
		if err = c.standby.QueryRow(ctx, replaySQL, position).Scan(&hasReplayed); errors.Is(err, pgx.ErrNoRows) {
			err = postgres.ErrNotStandby
		}
		return hasReplayed, err
	})
}

// waitForLeader returns once the leader shows every transaction that the standby showed before the call. A
// commit is visible on the standby first, while the leader still waits for an acknowledgement.
func (c *pageComparer) waitForLeader(ctx context.Context) error {
	ofStandby, err := snapshot.ReadCurrent(ctx, c.standby)
	if err != nil {
		return err
	}
	return c.pollUntil(ctx, func() (isCurrent bool, err error) {
		ofLeader, err := snapshot.ReadCurrent(ctx, c.leader)
		if err != nil || ofLeader.XMax < ofStandby.XMax {
			return false, err
		}
		// The snapshot of a standby does not list its running transactions.
		candidates := slices.DeleteFunc(ofLeader.InProgress, func(xid uint64) bool { return xid >= ofStandby.XMax })
		err = c.standby.QueryRow(ctx, `
			SELECT NOT EXISTS (SELECT FROM unnest($1::bigint[]) AS xid WHERE pg_xact_status(xid::text::xid8) = 'committed')`,
			candidates).Scan(&isCurrent)
		return isCurrent, err
	})
}

func (c *pageComparer) pollUntil(ctx context.Context, isMet func() (bool, error)) error {
	defer c.reportWait(0)
	backoff := host.Backoff{Min: minPollDelay, Max: maxPollDelay}
	for startTime := time.Now(); ; {
		if isDone, err := isMet(); isDone || err != nil {
			return err
		}
		c.reportWait(time.Since(startTime))
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// readVersions hashes on the server of conn, which is the leader or the standby.
func (c *pageComparer) readVersions(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, pages digestindex.PageRange,
) (versionSet, error) {
	query := fmt.Sprintf(`
		SELECT concat_ws(' ', stored.ctid, stored.xmin, hashtextextended(textin(record_out(stored.*)), 0))
		FROM ONLY %s AS stored WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'`, table.Name.SQL(), pages.Start, pages.End)
	versions := versionSet{}
	err := snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) (err error) {
		query += reader.FormatPageCondition(snapshot.Range{
			Start: snapshot.TupleID(pages.Start) * snapshot.TupleIDsPerPage, End: snapshot.TupleID(pages.End) * snapshot.TupleIDsPerPage,
		})
		if current := reader.GetTable(); conn == c.standby && current.HasUserCode {
			query, err = c.delegateToOwner(ctx, current, query)
		} else {
			query = tablesql.FormatOwnerQuery(current, query, 0, "text")
		}
		if err != nil {
			return err
		}
		return snapshot.QueryRows(ctx, conn, query, nil, func(values []change.Value) error {
			versions[string(values[0].Data)] = true
			return nil
		})
	})
	return versions, err
}

// delegateToOwner prepares the standby's open transaction to run query as the owner of table, and returns the query to
// send. A standby cannot create the function for that, so it calls the one that the leader's read has created. Only a
// superuser can call another session's function. Any other role uses SET ROLE, which the table's code can undo.
func (c *pageComparer) delegateToOwner(ctx context.Context, table *catalog.Table, query string) (string, error) {
	var leaderSchema string
	var isSuperuser bool
	err := c.leader.QueryRow(ctx, "SELECT pg_my_temp_schema()::regnamespace::text, current_setting('is_superuser')::boolean").
		Scan(&leaderSchema, &isSuperuser)
	if err != nil {
		return "", err
	}
	if isSuperuser {
		_, err = c.standby.Exec(ctx, "SELECT set_config('lagproof.role_function_schema', $1, true)", leaderSchema)
		return tablesql.FormatOwnerQuery(table, query, 0, "text"), err
	}
	_, err = c.standby.Exec(ctx, `
		SELECT set_config('search_path', path, true), set_config('role', pg_get_userbyid(role_oid), true)
		FROM lagproof.get_search_path($1::oid) AS path, lagproof.choose_role($1::oid) AS role_oid`, table.OID)
	return query, err
}
