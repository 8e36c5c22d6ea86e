package access

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Record is a state of the primary's roles and database properties. The primary stores it before a replica can
// receive it, so a backup has the record of its own time, and a replica that knows of later changes has a higher Version.
type Record struct {
	Epoch uint64 `json:"epoch,omitempty"`
	// Version is 0 if there is no record.
	Version int64           `json:"version,omitempty"`
	Digests propertyDigests `json:"digests,omitempty"`
	// RoleNames is keyed by OID. An OID identifies a role only among the records of one RestoreID.
	RoleNames map[uint32]string `json:"role_names,omitempty"`
	RestoreID int64             `json:"restore_id,omitempty"`
}

func (a State) computeDigests() propertyDigests {
	digests := a.listProperties(a).computeDigests()
	maps.DeleteFunc(digests, func(_, digest string) bool { return digest == "" })
	return digests
}

// getRecord returns the record of an export.
func (a State) getRecord() Record {
	if a.RecordVersion == 0 {
		return Record{}
	}
	return Record{
		Epoch: a.OpenEpoch, Version: a.RecordVersion, Digests: a.computeDigests(), RoleNames: a.RoleNames, RestoreID: a.RestoreID,
	}
}

func loadExportedRecord(ctx context.Context, querier postgres.Querier) (record Record, err error) {
	err = querier.QueryRow(ctx,
		"SELECT coalesce((SELECT record FROM lagproof.exported_access WHERE xid = xmin), '{}')").Scan(&record)
	if err != nil {
		return record, fmt.Errorf("read lagproof.exported_access: %w", err)
	}
	return record, nil
}

func saveExportedRecord(ctx context.Context, transaction pgx.Tx, record Record) error {
	if _, err := transaction.Exec(ctx, `
		INSERT INTO lagproof.exported_access (record) VALUES ($1)
		ON CONFLICT (is_singleton) DO UPDATE SET record = $1, xid = DEFAULT`, record,
	); err != nil {
		return fmt.Errorf("write lagproof.exported_access: %w", err)
	}
	return nil
}

// lockExportedRecord runs update in a transaction that excludes other writers of the record. The commit does not wait
// for the standby: a record that a failover loses is only an older one.
func lockExportedRecord(ctx context.Context, connection *pgx.Conn, update func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{
		BeginQuery: "BEGIN; SET LOCAL synchronous_commit = local; LOCK lagproof.exported_access IN EXCLUSIVE MODE",
	}, update)
}

// loadRecordedState is Load with RecordVersion, which stays 0 unless the copy is a primary that accepts writes.
// It writes nothing unless a property has changed since the last call.
func loadRecordedState(ctx context.Context, connection *pgx.Conn) (result State, err error) {
	err = lockExportedRecord(ctx, connection, func(transaction pgx.Tx) error {
		if result, err = Load(ctx, transaction); err != nil || result.OpenEpoch == 0 || result.IsUnconfirmed {
			return err
		}
		stored, err := loadExportedRecord(ctx, transaction)
		if err != nil {
			return err
		}
		if stored.Epoch == result.OpenEpoch && maps.Equal(stored.Digests, result.computeDigests()) {
			result.RecordVersion = stored.Version
			if stored.RestoreID != result.RestoreID {
				// The next backup needs the current OIDs. A new Version would end the wait for a late replica's changes.
				return saveExportedRecord(ctx, transaction, result.getRecord())
			} else if maps.Equal(stored.RoleNames, result.RoleNames) {
				return nil
			}
		}
		// A counter alone would repeat the versions that a restore has removed.
		result.RecordVersion = max(stored.Version+1, time.Now().UnixMicro())
		return saveExportedRecord(ctx, transaction, result.getRecord())
	})
	return result, err
}
