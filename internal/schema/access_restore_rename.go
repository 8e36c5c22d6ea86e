package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

var errRenameConflict = errors.New("the role differs from the record of the backup")

// repeatRenames gives the roles of a restored primary the names that they have in later, and returns its new state. A
// rename that is refused or ambiguous is left to the operator.
func repeatRenames(ctx context.Context, transaction pgx.Tx, primary access, later accessRecord) (access, error) {
	if backup := primary.RestoredRecord; backup.Epoch != later.Epoch || backup.RestoreID != later.RestoreID {
		return primary, nil
	}
	// One rename can free the name that another needs.
	for hasRenamed := true; hasRenamed; {
		hasRenamed = false
		for oid, newName := range later.RoleNames {
			oldName := primary.RestoredRecord.RoleNames[oid]
			if oldName == "" || oldName == newName || primary.RoleNames[oid] != oldName {
				continue
			}
			err := pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) error {
				return renameRestoredRole(ctx, savepoint, primary, oid, newName)
			})
			if errors.Is(err, errRenameConflict) || postgres.GetSQLState(err) != "" && !isConcurrencyError(err) {
				continue
			} else if err == nil {
				primary, err = loadAccess(ctx, transaction)
			}
			if err != nil {
				return primary, fmt.Errorf("rename role %q to %q: %w", oldName, newName, err)
			}
			hasRenamed = true
		}
	}
	return primary, nil
}

// renameRestoredRole also changes lagproof.restored_access, as if the backup had had newName.
func renameRestoredRole(ctx context.Context, transaction pgx.Tx, primary access, oid uint32, newName string) error {
	if _, err := transaction.Exec(ctx,
		"ALTER ROLE "+postgres.QuoteIdentifier(primary.RoleNames[oid])+" RENAME TO "+postgres.QuoteIdentifier(newName),
	); err != nil {
		return err
	}
	renamed, err := loadAccess(ctx, transaction)
	if err != nil {
		return err
	}
	before, after := primary.computeDigests(), renamed.computeDigests()
	names := maps.Clone(before)
	maps.Copy(names, after)
	record := renamed.RestoredRecord
	for _, digests := range []propertyDigests{record.Digests, renamed.RestoredDigests} {
		for name := range names {
			switch {
			case before[name] == after[name]:
			case digests[name] != before[name]:
				return errRenameConflict
			case after[name] == "":
				delete(digests, name)
			default:
				digests[name] = after[name]
			}
		}
	}
	record.RoleNames[oid] = newName
	_, err = transaction.Exec(ctx,
		"UPDATE lagproof.restored_access SET digests = $1, record = $2", renamed.RestoredDigests, record)
	return err
}
