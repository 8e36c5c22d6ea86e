package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

const (
	// ReceivedEndpoint, on a replica's agent, returns the argument of Restore.
	ReceivedEndpoint rpc.Endpoint[rpc.Empty, Received] = "/schema/received-access"
	// restoreAccessEndpoint is Restore for a replica that the log store did not reach before the primary reopened.
	restoreAccessEndpoint rpc.Endpoint[Received, rpc.Empty] = "/schema/restore-access"
	// RetainEndpoint, on a log store, receives each export of the primary, for a restore while no replica answers.
	RetainEndpoint rpc.Endpoint[Received, rpc.Empty] = "/log/retain-access"

	retainAccessTimeout = 2 * time.Second
)

// ErrNotRestored reports that a restored primary keeps a login, password, privilege or setting of its backup.
var ErrNotRestored = errors.New("the primary lacks changes of roles or database settings")

// Received is what a replica knows of the primary's roles and database properties.
type Received struct {
	Record Record `json:"record"`
	// Local supplies the values of Record.Digests, as far as the replica has adopted them.
	Local State `json:"local"`
}

func loadReceivedAccess(ctx context.Context, connection *pgx.Conn) (Received, error) {
	stored, err := loadBaseline(ctx, connection)
	if err != nil {
		return Received{}, err
	}
	local, err := exportState(ctx, connection)
	return Received{Record: stored.received, Local: local}, err
}

func restoreAccessAfterReopening(ctx context.Context, connection *pgx.Conn, received Received) (rpc.Empty, error) {
	err := Restore(ctx, connection, received)
	if errors.Is(err, ErrNotRestored) {
		err = nil // The replica reports each remaining difference as a condition.
	}
	return rpc.Empty{}, err
}

// Restore repeats on a restored primary the changes that it had made after its backup. It overwrites no later
// change, and does nothing once the reopened primary has exported one. If it returns ErrNotRestored, it has still
// made the other changes.
func Restore(ctx context.Context, connection *pgx.Conn, received Received) error {
	if isUpgraded, err := hasRestoredAccessTable(ctx, connection); err != nil || !isUpgraded {
		return err
	}
	var problems []string
	err := lockExportedRecord(ctx, connection, func(transaction pgx.Tx) error {
		primary, err := Load(ctx, transaction)
		if err != nil || primary.RestoredDigests == nil || received.Record.Version <= primary.RestoredRecord.Version {
			return err
		}
		exported, err := loadExportedRecord(ctx, transaction)
		if err != nil || primary.OpenEpoch != 0 &&
			(primary.OpenEpoch != received.Record.Epoch || exported.Version != primary.RestoredRecord.Version) {
			return err
		}
		if primary, err = repeatRenames(ctx, transaction, primary, received.Record); err != nil {
			return err
		}
		var isComplete bool
		if problems, isComplete, err = repeatLostChanges(ctx, transaction, primary, received); err != nil || !isComplete {
			return err
		}
		if _, err := transaction.Exec(ctx, "UPDATE lagproof.restored_access SET record = $1", received.Record); err != nil {
			return fmt.Errorf("write lagproof.restored_access: %w", err)
		}
		return saveExportedRecord(ctx, transaction, received.Record)
	})
	if err == nil && len(problems) > 0 {
		return fmt.Errorf("%w: %s", ErrNotRestored, strings.Join(problems, "; "))
	}
	return err
}

// repeatLostChanges merges received into primary, with the record of the backup as their common ancestor. problems
// describes the values that the primary should no longer have.
func repeatLostChanges(
	ctx context.Context, transaction pgx.Tx, primary State, received Received,
) (problems []string, isComplete bool, err error) {
	backup, current := primary.RestoredRecord, primary.listProperties(primary)
	hasAncestor := backup.Epoch == received.Record.Epoch
	problems, ambiguousRoleNames := describeRenameConflicts(primary, received.Record)
	isComplete = hasAncestor && len(problems) == 0
	differences := listRecordDifferences(current, received.Record, received.Local.listProperties(primary))
	mayHaveRename, err := hasVanishedRoleInUse(ctx, transaction, differences)
	if err != nil {
		return nil, false, err
	}
	for _, d := range differences {
		isRoleMissing := d.role != "" && current[formatRoleName(d.role)].value == ""
		currentDigest, receivedDigest := computeDigest(d.localValue), received.Record.Digests[d.name]
		// Such a value is either the backup's, and was changed later, or was set between the restore and its fence.
		isUnexported := hasAncestor && currentDigest == primary.RestoredDigests[d.name] && currentDigest != backup.Digests[d.name]
		problem := "no replica has its value"
		switch {
		case slices.Contains(ambiguousRoleNames, d.role):
			continue
		case mayHaveRename && isRoleMissing:
			// A new role would lack the privileges of a renamed one. The replicas name it.
			isComplete = false
			continue
		case isUnexported && d.role != primary.SessionRole && d.mayGrantAccess(backup.Digests[d.name], receivedDigest):
			problem = "a later record lacks this value, so it was revoked unless you set it after the restore"
		case isUnexported && backup.Digests[d.name] == receivedDigest && d.kind != kindRole &&
			(d.localValue != "" || d.isRestriction()):
			isComplete = false // The replicas name it.
			continue
		case hasAncestor && backup.Digests[d.name] == receivedDigest, d.role == primary.SessionRole,
			d.kind == kindRole && receivedDigest == "", receivedDigest == computeDigest(valueUnknown):
			// As on a replica, a dropped role only loses its attributes and memberships.
			continue
		case currentDigest != primary.RestoredDigests[d.name] && !hasAncestor,
			currentDigest != backup.Digests[d.name] && hasAncestor:
			isComplete = false
			continue
		case !hasAncestor:
			problem = "the backup does not show which value is later"
		case computeDigest(d.primaryValue) == receivedDigest && d.getRestoreSQL() != "":
			err := agent.ExecAtomically(ctx, transaction, d.getRestoreSQL())
			if err == nil {
				continue
			} else if postgres.GetSQLState(err) == "" || isConcurrencyError(err) {
				return nil, false, fmt.Errorf("restore %s: %w", d.description, postgres.RedactError(err))
			}
			problem = postgres.RedactError(err).Error()
		}
		isComplete = false
		if d.localValue != "" && !current[d.name].isHarmless || d.isRestriction() && !isRoleMissing {
			problems = append(problems, fmt.Sprintf("%s (%s)", d.description, problem))
		}
	}
	return problems, isComplete, nil
}

// mayGrantAccess reports whether the local value, which neither the backup's record nor the received one has, can admit a
// client that the received value refuses.
func (d difference) mayGrantAccess(backupDigest, receivedDigest string) bool {
	switch {
	case receivedDigest == computeDigest(valueUnknown):
		return false
	case d.isRestriction():
		return receivedDigest != ""
	case d.kind == kindPassword:
		// A salted password does not return to an earlier value, so this one was set after the restore.
		return d.localValue != "" && (receivedDigest == "" || receivedDigest != backupDigest)
	default:
		return d.localValue != "" && (d.kind == kindAttribute || d.kind == kindMembership)
	}
}

// isRestriction reports whether the absence of the property gives a role more access.
func (p property) isRestriction() bool {
	return p.kind == kindAttribute && slices.ContainsFunc([]string{":valid_until", ":connection_limit", ":noinherit"},
		func(suffix string) bool { return strings.HasSuffix(p.name, suffix) })
}

// hasVanishedRoleInUse reports whether a role that the later record lacks still has objects or privileges, so that it
// may have been renamed rather than dropped.
func hasVanishedRoleInUse(ctx context.Context, transaction pgx.Tx, differences []difference) (isUsed bool, err error) {
	var roleNames []string
	for _, d := range differences {
		if d.kind == kindRole && d.localValue != "" {
			roleNames = append(roleNames, d.role)
		}
	}
	err = transaction.QueryRow(ctx, `
		SELECT EXISTS (
			SELECT FROM pg_shdepend JOIN pg_roles ON pg_roles.oid = refobjid JOIN pg_database ON pg_database.oid = dbid
			WHERE refclassid = 'pg_authid'::regclass AND datname = current_database() AND rolname::text = ANY ($1))`,
		roleNames).Scan(&isUsed)
	if err != nil {
		return false, fmt.Errorf("read pg_shdepend: %w", err)
	}
	return isUsed, nil
}

// listRecordDifferences returns the properties of current that differ from record. The primaryValue of each is that of
// replica, or "" if record lacks the property.
func listRecordDifferences(current propertySet, record Record, replica propertySet) (differences []difference) {
	for name, digest := range record.Digests {
		if computeDigest(current[name].value) != digest {
			entry, isOnReplica := replica[name]
			if !isOnReplica {
				entry = property{kind: current[name].kind, name: name, description: name}
			}
			differences = append(differences, difference{entry, entry.value, current[name].value})
		}
	}
	for name, entry := range current {
		if entry.value != "" && record.Digests[name] == "" {
			differences = append(differences, difference{entry, "", entry.value})
		}
	}
	sortDifferences(differences)
	return differences
}

// getRestoreSQL is getSQL, and also creates a missing role.
func (d difference) getRestoreSQL() string {
	if d.kind == kindRole {
		return "SELECT lagproof.create_missing_role(" + postgres.QuoteLiteral(d.role) + ")"
	}
	return d.getSQL()
}
