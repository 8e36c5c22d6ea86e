package preflight

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// failoverObject is the object of the findings of server.sql about slots that a failover loses.
	failoverObject = "a failover"
	// A resync reads the WAL from the last captured commit until a new slot exists.
	evidenceSeconds  = 60
	minEvidenceBytes = 64 << 20
	standbyTimeout   = 3 * time.Second
	walKeepSizeQuery = "SELECT pg_size_bytes(current_setting('wal_keep_size'))"
)

// readWALKeepSize returns the least wal_keep_size of the standbys that the connection string lists. If it reaches
// none, it returns that of the server, from which a standby usually has its configuration.
func readWALKeepSize(ctx context.Context, database postgres.Database, server postgres.Querier) (*int64, error) {
	if sizes := queryStandbys[int64](ctx, database, walKeepSizeQuery); len(sizes) > 0 {
		return new(slices.Min(sizes)), nil
	}
	size := new(int64)
	return size, server.QueryRow(ctx, walKeepSizeQuery).Scan(size)
}

// canStandbyKeepSlots reports whether the agent may create slots on a standby that the connection string lists.
func canStandbyKeepSlots(ctx context.Context, database postgres.Database, allowsUnlimitedSize bool) bool {
	return slices.Contains(queryStandbys[bool](ctx, database, "SELECT "+control.FormatCanKeepSlots(allowsUnlimitedSize)), true)
}

// queryStandbys returns the value of query on each listed standby that answers.
func queryStandbys[T any](ctx context.Context, database postgres.Database, query string) (values []T) {
	addresses, _ := postgres.ListAddresses(database) // An invalid connection string lists none.
	for _, address := range addresses {
		standbyCtx, cancel := context.WithTimeout(ctx, standbyTimeout)
		if standby, err := postgres.ConnectToStandby(standbyCtx, database, address, "check"); err == nil {
			var value T
			if standby.QueryRow(standbyCtx, query).Scan(&value) == nil {
				values = append(values, value)
			}
			postgres.Close(standby)
		}
		cancel()
	}
	return values
}

// CheckWALRetention warns if a failover of the copy with the facts own can remove the WAL that its resync needs.
func CheckWALRetention(source, own Facts) []Finding {
	requiredBytes := max(minEvidenceBytes, evidenceSeconds*source.Volume.WALBytesPerSecond)
	if own.WALKeepBytes == nil || *own.WALKeepBytes >= requiredBytes {
		return nil
	}
	return []Finding{newWarning("wal_keep_size",
		fmt.Sprintf("is %dMB, so a failover that loses the slots can also lose the WAL that proves the deletes "+
			"of the gap, and you must then accept each deleted row", *own.WALKeepBytes>>20),
		fmt.Sprintf("On each standby, set it to at least %dMB, which holds a minute of WAL at the current rate.",
			(requiredBytes-1)>>20+1))}
}
