// Package access makes a replica's roles, and the owner, privileges and settings of its database, follow the primary's.
// None of them is in the change log or in the output of pg_dump.
package access

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed state.sql
var stateSQL string

// roleOrigin determines how much of a role lagproof changes on a copy. It is empty for any other
// role, such as one of the original source, which follows only the changes made on the primary.
type roleOrigin string

const (
	// originCopied is a role that lagproof created. It follows the primary in everything.
	originCopied roleOrigin = "copied"
	// originPreexisting is a role that a target had before the migration, which other databases can use.
	originPreexisting roleOrigin = "preexisting"
)

type membership struct {
	Group   string `json:"group"`
	IsAdmin bool   `json:"is_admin"`
	// Options holds the INHERIT and SET options, which exist from PostgreSQL 16 on.
	Options string `json:"options"`
	// AffectsDatabase is true if the membership gives a privilege in this database.
	AffectsDatabase bool `json:"affects_database"`
}

type role struct {
	Name   string     `json:"name"`
	Origin roleOrigin `json:"origin"`
	// LoginOptions and Options are clauses of ALTER ROLE. They are empty if only the name was exported.
	LoginOptions string `json:"login_options"`
	Options      string `json:"options"`
	IsSuperuser  bool   `json:"is_superuser"`
	// IsShared is true if the role has a use outside this database: in another one, or as a superuser or for
	// replication.
	IsShared bool `json:"is_shared"`
	// IsJoined is true if lagproof's role is no superuser and is a direct or indirect member of this one.
	IsJoined bool `json:"is_joined"`
	// Password is the stored verifier. It is empty if there is none or pg_authid is not readable.
	Password string `json:"password"`
	// PasswordDigest replaces Password in State.PreexistingRoles.
	PasswordDigest string       `json:"password_digest"`
	Memberships    []membership `json:"memberships"`
	// ParameterPrivileges are clauses of GRANT, such as SET ON PARAMETER "log_statement".
	ParameterPrivileges []string `json:"parameter_privileges"`
}

func (r role) hasOption(option string) bool {
	return slices.Contains(strings.Fields(r.LoginOptions+" "+r.Options), option)
}

// isAdministrative reports whether the role belongs to the operation of its server, not to the application.
func (r role) isAdministrative() bool {
	return r.Origin != originCopied && (r.IsSuperuser || r.hasOption("REPLICATION"))
}

// setting is one ALTER ROLE ... SET or ALTER DATABASE ... SET.
type setting struct {
	// Role is empty for a setting of the database or of all roles.
	Role         string `json:"role"`
	IsInDatabase bool   `json:"is_in_database"`
	Name         string `json:"name"`
	Value        string `json:"value"`
	// IsHarmless is true if the setting affects only performance or logging, or if package observable compares the
	// value that sessions get, as it does for a built-in parameter that is set for every role.
	IsHarmless bool `json:"is_harmless"`
}

type databaseGrant struct {
	// Grantee is a quoted role name or PUBLIC.
	Grantee     string `json:"grantee"`
	Privilege   string `json:"privilege"`
	IsGrantable bool   `json:"is_grantable"`
}

// serverGrant is a parameter privilege of PUBLIC, or a predefined role's membership that matters in this database.
type serverGrant struct {
	Grantee string `json:"grantee"`
	// Privilege is empty for a membership.
	Privilege string `json:"privilege"`
	// Subject is the parameter or the group.
	Subject string `json:"subject"`
	// HasOptions is true for a membership that a plain GRANT does not reproduce.
	HasOptions bool `json:"has_options"`
}

// State holds what pg_dump omits because it belongs to the server: roles, and the owner,
// privileges and settings of the database.
type State struct {
	Database     string `json:"database"`
	SessionRole  string `json:"session_role"`
	IsSuperuser  bool   `json:"is_superuser"`
	HasPasswords bool   `json:"has_passwords"`
	IsRestored   bool   `json:"is_restored"`
	// OpenEpoch is the epoch that the copy's fence accepts, or 0 if it accepts none.
	OpenEpoch uint64 `json:"open_epoch"`
	// IsUnconfirmed is true after a start of the server, until a log store has checked it. An export then has no OpenEpoch.
	IsUnconfirmed bool `json:"is_unconfirmed"`
	// RestoreID changes each time that the copy is found to be a primary that lacks logged transactions.
	RestoreID int64 `json:"restore_id"`
	// RoleNames is keyed by OID.
	RoleNames map[uint32]string `json:"role_names"`
	// RestoredDigests is the state that the copy had at that time, or nil if it is unknown.
	RestoredDigests propertyDigests `json:"restored_digests"`
	// RestoredRecord is the latest record whose changes the copy is known to hold after that restore.
	RestoredRecord Record `json:"restored_record"`
	// RecordVersion is, in an export, the Record.Version of this state, or 0 if it has none.
	RecordVersion int64 `json:"record_version"`
	// IsOnlyDatabase is true if the server has no other database besides "postgres" and the templates.
	IsOnlyDatabase bool `json:"is_only_database"`
	// IsClosed is true while the fence is closed for a cutover.
	IsClosed      bool   `json:"is_closed"`
	ServerVersion int    `json:"server_version"`
	Roles         []role `json:"roles"`
	// PreexistingRoles describes, for comparison only, the Roles of which an export has only the name.
	PreexistingRoles []role    `json:"preexisting_roles"`
	Settings         []setting `json:"settings"`
	// GlobalSettings are those of ALTER ROLE ALL.
	GlobalSettings  []setting       `json:"global_settings"`
	DatabaseOwner   string          `json:"database_owner"`
	DatabaseGrants  []databaseGrant `json:"database_grants"`
	ServerGrants    []serverGrant   `json:"server_grants"`
	ConnectionLimit *int            `json:"connection_limit"`
	// Baseline is, in an export, the state that the copy had when it was last a replica.
	Baseline propertyDigests `json:"baseline"`
}

// indexRoles returns the most complete description of each role.
func (a State) indexRoles() map[string]role {
	roles := map[string]role{}
	for _, entry := range slices.Concat(a.Roles, a.PreexistingRoles) {
		roles[entry.Name] = entry
	}
	return roles
}

// computeDigest returns "" for "", which is the value of an absent property.
func computeDigest(value string) string {
	if value == "" {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(value)))
}

// Load reads the State of the database of querier.
func Load(ctx context.Context, querier postgres.Querier) (result State, err error) {
	var passwordExpression string
	err = querier.QueryRow(ctx, `SELECT CASE WHEN has_table_privilege('pg_authid', 'SELECT')
		THEN '(SELECT rolpassword FROM pg_authid WHERE oid = pg_roles.oid)' ELSE 'NULL' END`).Scan(&passwordExpression)
	if err == nil {
		err = querier.QueryRow(ctx, catalog.ExpandSQL(strings.ReplaceAll(stateSQL, "{{password}}", passwordExpression)), dialect.Adapter).Scan(&result)
	}
	if err != nil {
		return result, fmt.Errorf("read roles: %w", err)
	}
	return result, nil
}

// exportState keeps other copies from creating a role that this server had before it became a target.
func exportState(ctx context.Context, connection *pgx.Conn) (State, error) {
	result, err := loadRecordedState(ctx, connection)
	if err != nil {
		return State{}, err
	}
	if result.IsUnconfirmed {
		result.OpenEpoch = 0
	}
	for index, exported := range result.Roles {
		if exported.Origin == originPreexisting {
			exported.Password, exported.PasswordDigest = "", computeDigest(exported.Password)
			result.PreexistingRoles = append(result.PreexistingRoles, exported)
			result.Roles[index] = role{Name: exported.Name, Origin: originPreexisting}
		}
	}
	stored, err := loadBaseline(ctx, connection)
	result.Baseline = stored.own
	return result, err
}
