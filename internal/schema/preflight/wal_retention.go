package preflight

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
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
	addresses, err := postgres.ListAddresses(database)
	if err != nil {
		return nil, err
	}
	var sizes []int64
	for _, address := range addresses {
		if size, err := readStandbyWALKeepSize(ctx, database, address); err == nil {
			sizes = append(sizes, size)
		}
	}
	if len(sizes) > 0 {
		return new(slices.Min(sizes)), nil
	}
	size := new(int64)
	return size, server.QueryRow(ctx, walKeepSizeQuery).Scan(size)
}

func readStandbyWALKeepSize(ctx context.Context, database postgres.Database, address string) (size int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, standbyTimeout)
	defer cancel()
	standby, err := postgres.ConnectToStandby(ctx, database, address, "check")
	if err != nil {
		return 0, err
	}
	defer postgres.Close(standby)
	err = standby.QueryRow(ctx, walKeepSizeQuery).Scan(&size)
	return size, err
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
