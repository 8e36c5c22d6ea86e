package walscan

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

const (
	// MaxHorizonAge is the commit time after which the delivered transactions replace the snapshot of a Horizon.
	MaxHorizonAge = 30 * time.Second
	// maxCheckedXIDCount is the number of newest IDs among which ReadOpenTransactions looks for subtransactions.
	maxCheckedXIDCount = 100_000
	// maxDeliveredRangeCount bounds DeliveredTransactions.XIDs, which is checked after each maxRangeCount commits.
	maxDeliveredRangeCount = 4 * maxRangeCount

	// openXIDsSQL takes the starts and ends of ranges. pg_xact_status searches the process array under ProcArrayLock, so
	// the limit keeps the query below about 15 ms at any number of connections.
	openXIDsSQL = `
		SELECT array_agg(xid) FILTER (WHERE status = 'in progress'), array_agg(xid) FILTER (WHERE status = 'aborted')
		FROM (
			SELECT generate_series(range_start, range_end - 1) FROM unnest($1::bigint[], $2::bigint[]) AS checked (range_start, range_end)
			LIMIT 20000000 / current_setting('max_connections')::integer) AS candidate (xid),
			pg_xact_status(xid::text::xid8) AS status`
	lockedOIDsSQL = `
		SELECT xid, oids FROM (
			SELECT array_agg(transactionid::text::bigint) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'),
				array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
					AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
			FROM pg_locks GROUP BY virtualtransaction) AS holder (xids, oids)
		JOIN unnest($1::bigint[]) AS xid ON xid % 4294967296 = ANY (xids)`
)

// Horizon bounds the transactions that follow a point of a change stream.
type Horizon struct {
	// OldestXID is the lowest ID that such a transaction can have, or 0 if the horizon is unknown.
	OldestXID uint64 `json:"OldestXID"`
	// Snapshot contains none of them. Earlier releases stored only its XMin, as OldestXID.
	Snapshot snapshot.Snapshot `json:"snapshot"`
	Open     OpenTransactions  `json:"open,omitzero"`
	// Delivered has transactions that precede the point, although Snapshot does not contain them.
	Delivered DeliveredTransactions `json:"delivered,omitzero"`
	// WALStart precedes all their writes, unless it is 0.
	WALStart change.LSN `json:"WALStart"`
	// InsertLSN precedes the writes of the transactions from NextXID on, unless it is 0.
	InsertLSN change.LSN `json:"insert_lsn,omitempty"`
	NextXID   uint64     `json:"next_xid,omitempty"`
	// The other fields describe the database whose WAL the stream followed.
	DatabaseOID     uint32    `json:"DatabaseOID"`
	Timeline        int32     `json:"Timeline"`
	ServerStartTime time.Time `json:"ServerStartTime"`
}

// OpenTransactions describes the transactions that a snapshot lists as in progress. It is immutable.
type OpenTransactions struct {
	// XIDs has some of them and of their subtransactions, which a snapshot omits. It can also have aborted IDs.
	XIDs RangeSet `json:"xids,omitempty"`
	// LockedOIDs has, for some of them, every relation that they can have written before Horizon.InsertLSN.
	LockedOIDs map[uint64][]uint32 `json:"locked_oids,omitempty"`
}

// DeliveredTransactions describes the last commits of a change stream.
type DeliveredTransactions struct {
	// XIDs has the newest of them. A stream does not name subtransactions. The elements are never modified.
	XIDs RangeSet `json:"xids,omitempty"`
	// Omitted covers those that XIDs has no room for.
	Omitted  Range      `json:"omitted,omitzero"`
	LastTime time.Time  `json:"last_time,omitzero"`
	LastLSN  change.LSN `json:"last_lsn,omitempty"`
	// OldXID is 0, or committed at least MaxHorizonAge before LastTime. SampleXID, of SampleTime, succeeds it.
	OldXID     uint64    `json:"old_xid,omitempty"`
	SampleXID  uint64    `json:"sample_xid,omitempty"`
	SampleTime time.Time `json:"sample_time,omitzero"`
}

// ReadOpenTransactions describes current, whose insert location has been read. previous has an earlier snapshot with its
// result and the transactions delivered since, and can be zero.
func ReadOpenTransactions(
	ctx context.Context, querier postgres.Querier, current snapshot.Snapshot, previous *Horizon,
) (open OpenTransactions, err error) {
	if len(current.InProgress) == 0 {
		return open, nil
	}
	unchanged, candidates := previous.listOpenCandidates(current)
	starts, ends := make([]uint64, len(candidates)), make([]uint64, len(candidates))
	for index, checked := range candidates {
		starts[index], ends[index] = checked.Start, checked.End
	}
	var xids, abortedXIDs []uint64
	if err := querier.QueryRow(ctx, openXIDsSQL, starts, ends).Scan(&xids, &abortedXIDs); err != nil {
		return open, err
	}
	open.XIDs = unionRanges(unchanged, newRangeSet(xids...))
	// No row has an aborted ID, and those of rolled-back savepoints would separate the others.
	open.XIDs = open.XIDs.extendBy(newRangeSet(abortedXIDs...))
	open.XIDs = open.XIDs[:min(len(open.XIDs), maxRangeCount/4)]
	if current.XMin < previous.Snapshot.XMax {
		// Only a long transaction outlives the WAL of its first writes.
		open.LockedOIDs, err = readLockedOIDs(ctx, querier, current.InProgress)
	}
	return open, err
}

// listOpenCandidates returns the IDs of h.Open that are still open in current, and the IDs whose status must be read.
func (h *Horizon) listOpenCandidates(current snapshot.Snapshot) (unchanged, candidates RangeSet) {
	// The ID of a subtransaction exceeds that of its parent, so those below the first ended transaction are still open.
	firstXID := h.Snapshot.XMax
	for _, xid := range h.Snapshot.InProgress {
		if _, isOpen := slices.BinarySearch(current.InProgress, xid); !isOpen {
			firstXID = min(firstXID, xid)
		}
	}
	checkedXID := max(firstXID, current.XMin, max(current.XMax, maxCheckedXIDCount)-maxCheckedXIDCount)
	return h.Open.XIDs.subtract(RangeSet{{0, current.XMin}, {firstXID, 1 << 63}}),
		unionRanges(h.Open.XIDs, RangeSet{{h.Snapshot.XMax, current.XMax}}).
			subtract(append(RangeSet{{0, checkedXID}}, h.Delivered.XIDs...))
}

func readLockedOIDs(ctx context.Context, querier postgres.Querier, xids []uint64) (map[uint64][]uint32, error) {
	var xid uint64
	var oids []uint32
	oidsByXID := map[uint64][]uint32{}
	rows, _ := querier.Query(ctx, lockedOIDsSQL, xids)
	_, err := pgx.ForEachRow(rows, []any{&xid, &oids}, func() error {
		oidsByXID[xid] = append(oidsByXID[xid], oids...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A transaction that has ended meanwhile may have released some of its locks first.
	later, err := snapshot.ReadCurrent(ctx, querier)
	for _, xid := range xids {
		if !slices.Contains(later.InProgress, xid) {
			delete(oidsByXID, xid)
		}
	}
	return oidsByXID, err
}

// AddDelivered moves the point of h past a commit.
func (h *Horizon) AddDelivered(xid uint32, lsn change.LSN, commitTime time.Time) {
	if h.OldestXID == 0 {
		return
	}
	delivered, wideXID := &h.Delivered, uint64(int64(h.OldestXID)+int64(int32(xid-uint32(h.OldestXID))))
	delivered.XIDs = append(delivered.XIDs, Range{wideXID, wideXID + 1})
	if len(delivered.XIDs)%maxRangeCount == 0 {
		delivered.limitRanges(h.Snapshot.XMax, maxDeliveredRangeCount)
	}
	if commitTime.Sub(delivered.SampleTime) >= MaxHorizonAge {
		delivered.OldXID, delivered.SampleXID, delivered.SampleTime = delivered.SampleXID, wideXID, commitTime
	}
	delivered.LastLSN, delivered.LastTime = lsn, commitTime
}

// SetSnapshot replaces the snapshot of h by a later one.
func (h *Horizon) SetSnapshot(later snapshot.Snapshot, open OpenTransactions) {
	h.OldestXID, h.Snapshot, h.Open = later.XMin, later, open
	h.Delivered.XIDs = h.Delivered.XIDs.subtract(RangeSet{{0, later.XMax}}.subtract(newRangeSet(later.InProgress...)))
	if h.Delivered.Omitted.End <= later.XMin {
		h.Delivered.Omitted = Range{}
	}
}

// limitRanges keeps the IDs below firstXID, which a snapshot lists, and the newest rangeCount ranges of the others.
func (d *DeliveredTransactions) limitRanges(firstXID uint64, rangeCount int) {
	d.XIDs = unionRanges(d.XIDs)
	later := d.XIDs.subtract(RangeSet{{0, firstXID}})
	if len(later) <= rangeCount {
		return
	}
	omitted := Range{later[0].Start, later[len(later)-rangeCount-1].End}
	if d.Omitted != (Range{}) {
		omitted = Range{min(omitted.Start, d.Omitted.Start), max(omitted.End, d.Omitted.End)}
	}
	d.XIDs, d.Omitted = d.XIDs.subtract(RangeSet{{firstXID, omitted.End}}), omitted
}

// IsDeliveredInherited reports whether the history of server has the transactions of h.Delivered.
func (h *Horizon) IsDeliveredInherited(server *Server) bool {
	return server.getTimeline() == h.Timeline || server.HasInherited(h.Timeline, h.Delivered.LastLSN)
}

// estimateWriters returns the writers of any table in a gap that follows h and whose transactions precede nextXID.
func (h *Horizon) estimateWriters(nextXID uint64) Writers {
	if h.OldestXID == 0 || nextXID-h.OldestXID > MaxGapTransactions {
		return Writers{UnknownXIDs: RangeSet{{0, 1 << 32}}}
	}
	// Any other ID below firstXID can be a subtransaction on either side of the point.
	firstXID, openXIDs := max(h.OldestXID, h.Snapshot.XMax), h.Open.XIDs
	if h.Delivered.OldXID > firstXID {
		firstXID, openXIDs = h.Delivered.OldXID, nil
	}
	delivered := h.Delivered
	delivered.limitRanges(h.Snapshot.XMax, maxRangeCount/2)
	return Writers{
		XIDs: unionRanges(newRangeSet(h.Snapshot.InProgress...), openXIDs, RangeSet{{firstXID, nextXID}}).
			subtract(unionRanges(delivered.XIDs, RangeSet{delivered.Omitted})),
		UnknownXIDs: RangeSet{{h.OldestXID, firstXID}, delivered.Omitted}.subtract(delivered.XIDs),
	}
}
