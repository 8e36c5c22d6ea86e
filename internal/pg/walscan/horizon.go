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
	// maxGapTransactions keeps the xmin of a row that was written in a gap comparable in 32 bits.
	maxGapTransactions = 1 << 30
	// DeliveredTransactions.XIDs is reduced to maxDeliveredRangeCount ranges when it has four times as many.
	maxDeliveredRangeCount = maxRangeCount / 2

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
	// Delivered has transactions from OldestXID on that precede the point.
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
	// LockedOIDs has, for some of them, every relation that they can have written before Horizon.InsertLSN.
	LockedOIDs map[uint64][]uint32 `json:"locked_oids,omitempty"`
}

// DeliveredTransactions describes the last commits of a change stream.
type DeliveredTransactions struct {
	// XIDs has the newest of them. A stream does not name subtransactions. The elements are never modified.
	XIDs    RangeSet   `json:"xids,omitempty"`
	LastLSN change.LSN `json:"last_lsn,omitempty"`
}

// ReadOpenTransactions describes current, whose insert location has been read, if it has a transaction that is as old as
// the earlier snapshot previous. Only such a transaction outlives the WAL of its first writes.
func ReadOpenTransactions(
	ctx context.Context, querier postgres.Querier, current, previous snapshot.Snapshot,
) (OpenTransactions, error) {
	if len(current.InProgress) == 0 || current.XMin >= previous.XMax {
		return OpenTransactions{}, nil
	}
	var xid uint64
	var oids []uint32
	oidsByXID := map[uint64][]uint32{}
	rows, _ := querier.Query(ctx, lockedOIDsSQL, current.InProgress)
	_, err := pgx.ForEachRow(rows, []any{&xid, &oids}, func() error {
		oidsByXID[xid] = append(oidsByXID[xid], oids...)
		return nil
	})
	if err != nil {
		return OpenTransactions{}, err
	}
	// A transaction that has ended meanwhile may have released some of its locks first.
	later, err := snapshot.ReadCurrent(ctx, querier)
	for _, xid := range current.InProgress {
		if !slices.Contains(later.InProgress, xid) {
			delete(oidsByXID, xid)
		}
	}
	return OpenTransactions{LockedOIDs: oidsByXID}, err
}

// AddDelivered moves the point of h past a commit.
func (h *Horizon) AddDelivered(xid uint32, lsn change.LSN) {
	if h.OldestXID == 0 {
		return
	}
	delivered, wideXID := &h.Delivered, uint64(int64(h.OldestXID)+int64(int32(xid-uint32(h.OldestXID))))
	delivered.XIDs, delivered.LastLSN = append(delivered.XIDs, Range{wideXID, wideXID + 1}), lsn
	if len(delivered.XIDs) >= 4*maxDeliveredRangeCount {
		delivered.XIDs = delivered.getNewestRanges()
	}
}

// SetSnapshot replaces the snapshot of h by a later one.
func (h *Horizon) SetSnapshot(later snapshot.Snapshot, open OpenTransactions) {
	h.OldestXID, h.Snapshot, h.Open = later.XMin, later, open
	h.Delivered.XIDs = h.Delivered.getNewestRanges().subtract(RangeSet{{0, later.XMin}})
}

func (d DeliveredTransactions) getNewestRanges() RangeSet {
	ranges := unionRanges(d.XIDs)
	return ranges[max(0, len(ranges)-maxDeliveredRangeCount):]
}

// IsDeliveredInherited reports whether the history of server has the transactions of h.Delivered.
func (h *Horizon) IsDeliveredInherited(server *Server) bool {
	return server.getTimeline() == h.Timeline || server.HasInherited(h.Timeline, h.Delivered.LastLSN)
}

// GetWriters returns the possible writers of any table in a gap that follows h and whose transactions precede nextXID.
// An ID that h.Snapshot contains can still be that of a subtransaction of an open transaction.
func (h *Horizon) GetWriters(nextXID uint64) Writers {
	if h.OldestXID == 0 || nextXID-h.OldestXID > maxGapTransactions {
		return Writers{XIDs: RangeSet{{0, 1 << 32}}}
	}
	return Writers{XIDs: RangeSet{{h.OldestXID, nextXID}}.subtract(h.Delivered.getNewestRanges())}
}
