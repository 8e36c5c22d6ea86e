// Package snapshot reads the rows of a live table in short transactions, and says which
// transactions of a change stream each read contains.
//
// That is decided by transaction ID and never by LSN: PostgreSQL can decode a commit before it
// becomes visible, for example while it waits for a synchronous standby.
package snapshot

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// Snapshot is a pg_snapshot. Its transaction IDs have 64 bits.
type Snapshot struct {
	// Every transaction below XMin had ended, and none from XMax on.
	XMin uint64 `json:"XMin"`
	XMax uint64 `json:"XMax"`
	// InProgress lists, in ascending order, the top-level transactions in [XMin, XMax) that had not ended.
	InProgress []uint64 `json:"InProgress"`
}

// Parse reads the text form of pg_snapshot, such as "10:20:10,14".
func Parse(text string) (Snapshot, error) {
	sections := strings.Split(text, ":")
	if len(sections) != 3 {
		return Snapshot{}, fmt.Errorf("snapshot %q does not have the form xmin:xmax:xip_list", text)
	}
	fields := sections[:2:2]
	if sections[2] != "" {
		fields = append(fields, strings.Split(sections[2], ",")...)
	}
	xids := make([]uint64, len(fields))
	for index, field := range fields {
		var err error
		if xids[index], err = strconv.ParseUint(field, 10, 63); err != nil {
			return Snapshot{}, fmt.Errorf("snapshot %q: %w", text, err)
		}
	}
	slices.Sort(xids[2:])
	return Snapshot{XMin: xids[0], XMax: xids[1], InProgress: xids[2:]}, nil
}

// ReadCurrent returns the snapshot of the querier's REPEATABLE READ transaction, or else a new one.
func ReadCurrent(ctx context.Context, querier postgres.Querier) (Snapshot, error) {
	var text string
	if err := querier.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&text); err != nil {
		return Snapshot{}, fmt.Errorf("read pg_current_snapshot: %w", err)
	}
	return Parse(text)
}

// String returns the form that Parse reads.
func (s Snapshot) String() string {
	inProgress := tablesql.Join(s.InProgress, ",", func(_ int, xid uint64) string {
		return strconv.FormatUint(xid, 10)
	})
	return fmt.Sprintf("%d:%d:%s", s.XMin, s.XMax, inProgress)
}

// IsVisible reports whether the snapshot contains the committed top-level transaction xid.
func (s Snapshot) IsVisible(xid change.XID) bool {
	fullXID := xid.Widen(s.XMax)
	return fullXID < int64(s.XMax) && !s.isInProgress(uint64(fullXID))
}

// Includes reports whether every transaction that had ended in earlier has also ended in s.
func (s Snapshot) Includes(earlier Snapshot) bool {
	return s.XMax >= earlier.XMax && !slices.ContainsFunc(s.InProgress, func(xid uint64) bool {
		return xid < earlier.XMax && !earlier.isInProgress(xid)
	})
}

func (s Snapshot) isInProgress(xid uint64) bool {
	_, isFound := slices.BinarySearch(s.InProgress, xid)
	return isFound
}
