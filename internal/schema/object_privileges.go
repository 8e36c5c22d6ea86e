package schema

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

// REASSIGN OWNED and the rename of a role fire no event trigger. Once a replica has exactly the primary's statements,
// equal names denote equal objects, so it adopts the primary's owners and the privileges of the affected objects.

const objectPrivilegesEndpoint rpc.Endpoint[objectPrivilegesRequest, objectPrivileges] = "/schema/object-privileges"

//go:embed object_privileges.sql
var objectPrivilegesSQL string

// historyDigestSQL identifies the statements that a copy includes.
const historyDigestSQL = `SELECT concat(count(*), '/', sum(uuid_hash_extended(token, 0))) FROM ` + ddl.ValidHistorySQL

const maintainPrivilegeVersion = 170000

var errOtherHistory = errors.New("this copy does not have exactly the primary's DDL statements")

type objectPrivilegesRequest struct {
	IncludesMaintain bool `json:"includes_maintain"`
	// HistoryDigest is the replica's. The response is empty unless the primary has the same.
	HistoryDigest string `json:"history_digest"`
}

// objectPrivilege is an owner, a grant, a default privilege, or the roles of a policy. It holds bytes, because the text
// of a SQL_ASCII database need not be UTF-8.
type objectPrivilege struct {
	Object    []byte   `json:"object"`
	IsOwner   bool     `json:"is_owner"`
	RoleNames []string `json:"role_names"`
	// SetSQL identifies the privilege. ResetSQL is empty if another SetSQL replaces it.
	SetSQL   []byte `json:"set_sql"`
	ResetSQL []byte `json:"reset_sql"`
}

type objectPrivileges []objectPrivilege

// subtract returns the privileges that other lacks.
func (p objectPrivileges) subtract(other objectPrivileges) objectPrivileges {
	statements := map[string]bool{}
	for _, entry := range other {
		statements[string(entry.SetSQL)] = true
	}
	return slices.DeleteFunc(slices.Clone(p), func(entry objectPrivilege) bool { return statements[string(entry.SetSQL)] })
}

func loadObjectPrivileges(ctx context.Context, querier postgres.Querier, includesMaintain bool) (objectPrivileges, error) {
	// An unquoted name can be a keyword of another server.
	_, err := querier.Exec(ctx, "SET LOCAL quote_all_identifiers = on")
	if err != nil {
		return nil, err
	}
	rows, _ := querier.Query(ctx, catalog.ExpandSQL(objectPrivilegesSQL), includesMaintain)
	privileges, err := pgx.CollectRows(rows, pgx.RowToStructByPos[objectPrivilege])
	if err == nil {
		_, err = querier.Exec(ctx, "SET LOCAL quote_all_identifiers = off")
	}
	if err != nil {
		return nil, fmt.Errorf("list the owners and privileges of objects: %w", err)
	}
	return privileges, nil
}

// exportObjectPrivileges returns nothing unless the primary captures its DDL.
func exportObjectPrivileges(
	ctx context.Context, connection *pgx.Conn, request objectPrivilegesRequest,
) (privileges objectPrivileges, err error) {
	var isCurrent bool
	checkHistory := func() error {
		return connection.QueryRow(ctx, "SELECT ("+historyDigestSQL+`) = $1
			AND EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('lagproof.capture_ddl'))`,
			request.HistoryDigest).Scan(&isCurrent)
	}
	if err := checkHistory(); err != nil || !isCurrent {
		return nil, err
	}
	if err := pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		privileges, err = loadObjectPrivileges(ctx, transaction, request.IncludesMaintain)
		return err
	}); err != nil {
		return nil, err
	}
	if err := checkHistory(); err != nil || !isCurrent {
		return nil, err
	}
	return privileges, nil
}

// readReplayedHistory returns the digest of a streaming replica without a failed statement, or errOtherHistory.
func readReplayedHistory(ctx context.Context, querier postgres.Querier) (digest string, err error) {
	err = querier.QueryRow(ctx, "SELECT ("+historyDigestSQL+`) FROM lagproof.position
		WHERE state = 'streaming' AND NOT EXISTS (SELECT FROM lagproof.ddl_failure)`).Scan(&digest)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", errOtherHistory
	}
	return digest, err
}

// privilegeAdopter changes a replica for one response of the primary.
type privilegeAdopter struct {
	connection *pgx.Conn
	beginSQL   string
	request    objectPrivilegesRequest
	primary    objectPrivileges
	// formerRoles are the roles that the primary had, and currentRoles those that it has.
	formerRoles  map[string]bool
	currentRoles map[string]role
}

// adoptObjectPrivilegesLocked needs a current s.accessResult. It reports whether it may have changed this copy.
func (s *Service) adoptObjectPrivilegesLocked(ctx context.Context, connection *pgx.Conn) (hasChanged bool, err error) {
	adopter := privilegeAdopter{
		connection: connection, beginSQL: formatBeginSQL(s.environment.Config.Schema.LockTimeout),
		formerRoles: map[string]bool{}, currentRoles: s.accessResult.primary.indexRoles(),
	}
	adopter.request.IncludesMaintain = s.accessResult.local.ServerVersion >= maintainPrivilegeVersion
	if adopter.request.HistoryDigest, err = readReplayedHistory(ctx, connection); err != nil {
		return false, err
	}
	adopter.primary, err = callPrimary(ctx, s.environment, objectPrivilegesEndpoint, adopter.request)
	if rpc.GetCode(err) == rpc.CodeUnsupported || err == nil && len(adopter.primary) == 0 {
		return false, errOtherHistory
	} else if err != nil {
		return false, err
	}
	stored, err := loadBaseline(ctx, connection)
	if err != nil {
		return false, err
	}
	for _, local := range s.accessResult.local.Roles {
		adopter.formerRoles[local.Name] = adopter.currentRoles[local.Name].Name == "" &&
			(local.Origin == originCopied || stored.primary[formatRoleName(local.Name)] != "")
	}
	return adopter.adoptPrivileges(ctx)
}

// runOnSameHistory runs update in a transaction that excludes the replay of further statements.
func (a *privilegeAdopter) runOnSameHistory(ctx context.Context, update func(pgx.Tx) error) error {
	options := pgx.TxOptions{BeginQuery: a.beginSQL}
	return pgx.BeginTxFunc(ctx, a.connection, options, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, "LOCK TABLE lagproof.ddl_history IN SHARE MODE"); err != nil {
			return err
		}
		if digest, err := readReplayedHistory(ctx, transaction); err != nil || digest != a.request.HistoryDigest {
			return cmp.Or(err, errOtherHistory)
		}
		return update(transaction)
	})
}

func (a *privilegeAdopter) adoptPrivileges(ctx context.Context) (hasChanged bool, err error) {
	var local objectPrivileges
	if err := a.runOnSameHistory(ctx, func(transaction pgx.Tx) error {
		local, err = loadObjectPrivileges(ctx, transaction, a.request.IncludesMaintain)
		return err
	}); err != nil {
		return false, err
	}
	affected, owners := a.findAffectedObjects(local)
	if len(affected) == 0 {
		return false, nil
	}
	// Each change of an owner locks its object, so it commits by itself. A sequence follows its table.
	var ownerErr error
	slices.SortStableFunc(owners, func(a, b objectPrivilege) int { return strings.Compare(string(b.Object), string(a.Object)) })
	for _, owner := range owners {
		err := a.runOnSameHistory(ctx, func(transaction pgx.Tx) error { return setPrivilege(ctx, transaction, owner) })
		if err != nil && postgres.GetSQLState(err) == "" {
			return true, err
		} else if err != nil {
			ownerErr = err
			delete(affected, string(owner.Object))
		}
	}
	return true, errors.Join(ownerErr, a.runOnSameHistory(ctx, func(transaction pgx.Tx) error {
		return a.replaceGrants(ctx, transaction, affected)
	}))
}

// findAffectedObjects returns the objects that have another owner, that name a former role here, or that name a role on
// the primary which has no privilege here. owners are the primary's owners that differ.
func (a *privilegeAdopter) findAffectedObjects(local objectPrivileges) (affected map[string]bool, owners objectPrivileges) {
	affected = map[string]bool{}
	localObjects, usedRoles := map[string]bool{}, map[string]bool{}
	for _, entry := range local {
		localObjects[string(entry.Object)] = true
		for _, name := range entry.RoleNames {
			usedRoles[name] = true
		}
	}
	for _, entry := range local.subtract(a.primary) {
		if slices.ContainsFunc(entry.RoleNames, func(name string) bool { return a.formerRoles[name] }) {
			affected[string(entry.Object)] = true
		}
	}
	for _, entry := range a.primary.subtract(local) {
		if !localObjects[string(entry.Object)] {
			continue
		} else if entry.IsOwner {
			owners = append(owners, entry)
		}
		if entry.IsOwner || slices.ContainsFunc(entry.RoleNames, func(name string) bool { return !usedRoles[name] }) {
			affected[string(entry.Object)] = true
		}
	}
	return affected, owners
}

// replaceGrants keeps the privileges of this server's own roles. It reads the privileges again after it has revoked
// some, because REVOKE also removes those on columns and those that the grantee has passed on.
func (a *privilegeAdopter) replaceGrants(ctx context.Context, transaction pgx.Tx, affected map[string]bool) error {
	local, err := loadObjectPrivileges(ctx, transaction, a.request.IncludesMaintain)
	if err != nil {
		return err
	}
	isOwnRole := func(name string) bool {
		return a.currentRoles[name].Name == "" && !a.formerRoles[name] && !strings.HasPrefix(name, "pg_")
	}
	for _, entry := range local.subtract(a.primary) {
		if affected[string(entry.Object)] && len(entry.ResetSQL) > 0 && !slices.ContainsFunc(entry.RoleNames, isOwnRole) {
			if _, err := transaction.Exec(ctx, string(entry.ResetSQL)); err != nil {
				return fmt.Errorf("run %s: %w", entry.ResetSQL, err)
			}
		}
	}
	if local, err = loadObjectPrivileges(ctx, transaction, a.request.IncludesMaintain); err != nil {
		return err
	}
	for _, entry := range a.primary.subtract(local) {
		if affected[string(entry.Object)] && !entry.IsOwner {
			if err := setPrivilege(ctx, transaction, entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func setPrivilege(ctx context.Context, transaction pgx.Tx, privilege objectPrivilege) error {
	if _, err := transaction.Exec(ctx, string(privilege.SetSQL)); err != nil {
		return fmt.Errorf("run %s: %w", privilege.SetSQL, err)
	}
	return nil
}

// compareAfterAdoptionLocked is compareWithPrimaryLocked for a copy that has adopted the owners and privileges. The
// comparison names whatever could not be adopted.
func (s *Service) compareAfterAdoptionLocked(ctx context.Context, connection *pgx.Conn, isForCutover bool) ([]string, error) {
	blockers, err := s.compareWithPrimaryLocked(ctx, connection, isForCutover)
	last := &s.comparison
	versions := [2]string{last.primary.Version, last.local.Version}
	if err != nil || len(last.blockers)+len(last.conditions) == 0 || versions == last.adoptedVersions {
		return blockers, err
	}
	hasChanged, err := s.adoptObjectPrivilegesLocked(ctx, connection)
	if err == nil {
		last.adoptedVersions = versions
	} else if !errors.Is(err, errOtherHistory) && err.Error() != last.adoptionError {
		last.adoptionError = err.Error()
		s.environment.Logger.Warn("cannot adopt the primary's owners and privileges", "error", err)
	}
	if !hasChanged {
		return blockers, nil
	}
	return s.compareWithPrimaryLocked(ctx, connection, isForCutover)
}
