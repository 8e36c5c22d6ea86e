package backfill

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// RangeHasher builds the primary's digests from the donor's reads, so that the primary reads each row once.
type RangeHasher interface {
	// ExpectReads says that a copy is about to request ranges.
	ExpectReads()
	// ClaimRange returns nil if the digests do not need tuples.
	ClaimRange(table *catalog.Table, tuples snapshot.Range) RangeClaim
}

// RangeClaim is one range that a RangeHasher needs. It is not safe for concurrent use.
type RangeClaim interface {
	// WaitForMemory precedes Read.
	WaitForMemory(ctx context.Context)
	// Read is snapshot.Read on the primary, for one call of Reader.CopyRange. hashRow must receive each of its writes.
	Read(ctx context.Context, conn *pgx.Conn, table *catalog.Table, format snapshot.CopyFormat,
		read func(reader *snapshot.Reader, hashRow func(data []byte)) error) error
	// Close ends the claim. It does not wait until the digests are stored.
	Close()
}

// claimRange returns nil unless the response to request is also hashed.
func (d *Donor) claimRange(request readRequest) RangeClaim {
	if d.hasher == nil || len(request.Keys) > 0 || request.IsKeysOnly || request.Range.Start == request.Range.End || request.Exported != nil {
		return nil
	}
	return d.hasher.ClaimRange(request.Table, request.Range)
}

// readSnapshot calls read in the snapshot that request needs. claim may be nil.
func readSnapshot(
	ctx context.Context, conn *pgx.Conn, request readRequest, claim RangeClaim,
	read func(reader *snapshot.Reader, hashRow func(data []byte)) error,
) error {
	if claim != nil {
		return claim.Read(ctx, conn, request.Table, request.Format, read)
	}
	var snapshotName string
	if request.Exported != nil {
		snapshotName = request.Exported.Name
	}
	return snapshot.ReadExported(ctx, conn, request.Table, snapshotName, func(reader *snapshot.Reader) error {
		return read(reader, func([]byte) {})
	})
}
