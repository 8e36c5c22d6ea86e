package access

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

var errRenameConflict = errors.New("the role differs from the record of the backup")

// roleRename is a rename that a restored primary lacks.
type roleRename struct {
	oid              uint32
	oldName, newName string
	// isOldNameReused is true if the later record gives oldName to another role.
	isOldNameReused bool
}

// listMissingRenames returns the renames between the backup of primary and later, in the order of the roles' OIDs.
func listMissingRenames(primary State, later Record) (renames []roleRename) {
	backup := primary.RestoredRecord
	if backup.Epoch != later.Epoch || backup.RestoreID != later.RestoreID {
		return nil
	}
	for _, oid := range slices.Sorted(maps.Keys(later.RoleNames)) {
		oldName, newName := backup.RoleNames[oid], later.RoleNames[oid]
		if oldName != "" && oldName != newName && primary.RoleNames[oid] == oldName {
			renames = append(renames, roleRename{oid, oldName, newName, later.Digests[formatRoleName(oldName)] != ""})
		}
	}
	return renames
}

// describeRenameConflicts describes each missing rename with a name that denotes two roles. A merge by name would give
// one of them the attributes of the other and hide that their privileges differ, so it must skip roleNames.
func describeRenameConflicts(primary State, later Record) (problems, roleNames []string) {
	for _, rename := range listMissingRenames(primary, later) {
		var problem string
		switch {
		case slices.Contains(slices.Collect(maps.Values(primary.RoleNames)), rename.newName):
			problem = fmt.Sprintf("the backup or the replayed DDL has another role %q", rename.newName)
		case rename.isOldNameReused:
			problem = fmt.Sprintf("role %q may have objects or privileges of the later role with that name", rename.oldName)
		default:
			continue
		}
		problems = append(problems, fmt.Sprintf("the rename of role %q to %q (%s)", rename.oldName, rename.newName, problem))
		roleNames = append(roleNames, rename.oldName, rename.newName)
	}
	return problems, roleNames
}

// repeatRenames gives the roles of a restored primary the names that they have in later, and returns its new state. A
// rename that is refused or ambiguous is left to the operator.
func repeatRenames(ctx context.Context, transaction pgx.Tx, primary State, later Record) (State, error) {
	var replayedNames []string
	err := transaction.QueryRow(ctx, "SELECT replayed_role_names::text[] FROM lagproof.restored_access").Scan(&replayedNames)
	if err != nil {
		return primary, fmt.Errorf("read lagproof.restored_access: %w", err)
	}
	// One rename can free the name that another needs.
	for hasRenamed := true; hasRenamed; {
		hasRenamed = false
		for _, rename := range listMissingRenames(primary, later) {
			oid, oldName, newName := rename.oid, rename.oldName, rename.newName
			if rename.isOldNameReused && slices.Contains(replayedNames, oldName) {
				continue // The log does not show which of the two roles a statement meant.
			}
			err := pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) error {
				return renameRestoredRole(ctx, savepoint, primary, oid, newName)
			})
			if errors.Is(err, errRenameConflict) || postgres.GetSQLState(err) != "" && !isConcurrencyError(err) {
				continue
			} else if err == nil {
				primary, err = Load(ctx, transaction)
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
func renameRestoredRole(ctx context.Context, transaction pgx.Tx, primary State, oid uint32, newName string) error {
	if _, err := transaction.Exec(ctx,
		"ALTER ROLE "+postgres.QuoteIdentifier(primary.RoleNames[oid])+" RENAME TO "+postgres.QuoteIdentifier(newName),
	); err != nil {
		return err
	}
	renamed, err := Load(ctx, transaction)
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
