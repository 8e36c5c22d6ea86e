package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/postgres"
)

// roleOrigin determines how much of a role lagproof changes on a copy. It is empty for any other
// role, such as one of the original source, of which only the login follows the primary.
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
	// Password is the stored verifier. It is empty if there is none or pg_authid is not readable.
	Password    string       `json:"password"`
	Memberships []membership `json:"memberships"`
	// ParameterPrivileges are clauses of GRANT, such as SET ON PARAMETER "log_statement".
	ParameterPrivileges []string `json:"parameter_privileges"`
}

// setting is one ALTER ROLE ... SET or ALTER DATABASE ... SET.
type setting struct {
	// Role is empty for a setting of the database.
	Role         string `json:"role"`
	IsInDatabase bool   `json:"is_in_database"`
	Name         string `json:"name"`
	Value        string `json:"value"`
}

// formatTarget returns the object of the setting's ALTER statement.
func (s setting) formatTarget(database string) string {
	switch {
	case s.Role == "":
		return "DATABASE " + postgres.QuoteIdentifier(database)
	case s.IsInDatabase:
		return "ROLE " + postgres.QuoteIdentifier(s.Role) + " IN DATABASE " + postgres.QuoteIdentifier(database)
	default:
		return "ROLE " + postgres.QuoteIdentifier(s.Role)
	}
}

type databaseGrant struct {
	// Grantee is a quoted role name or PUBLIC.
	Grantee     string `json:"grantee"`
	Privilege   string `json:"privilege"`
	IsGrantable bool   `json:"is_grantable"`
}

// access holds what pg_dump omits because it belongs to the server: roles, and the owner,
// privileges and settings of the database.
type access struct {
	Database       string          `json:"database"`
	SessionRole    string          `json:"session_role"`
	IsSuperuser    bool            `json:"is_superuser"`
	HasPasswords   bool            `json:"has_passwords"`
	IsRestored     bool            `json:"is_restored"`
	ServerVersion  int             `json:"server_version"`
	Roles          []role          `json:"roles"`
	Settings       []setting       `json:"settings"`
	DatabaseOwner  string          `json:"database_owner"`
	DatabaseGrants []databaseGrant `json:"database_grants"`
}

func (a access) findRole(name string) (role, bool) {
	index := slices.IndexFunc(a.Roles, func(candidate role) bool { return candidate.Name == name })
	if index < 0 {
		return role{}, false
	}
	return a.Roles[index], true
}

// hasRolesOf reports whether this copy has each role that the primary exports in full.
func (a access) hasRolesOf(primary access) bool {
	return !slices.ContainsFunc(primary.Roles, func(expected role) bool {
		_, isFound := a.findRole(expected.Name)
		return !isFound && expected.LoginOptions != ""
	})
}

// followsSetting reports whether this copy adopts one of the primary's settings.
func (a access) followsSetting(entry setting) bool {
	owner, isFound := a.findRole(entry.Role)
	return a.IsRestored && (entry.Role == "" || owner.Origin == originCopied || (isFound && entry.IsInDatabase))
}

// followsMembership reports whether this copy's role member adopts one of its memberships on the primary.
func (a access) followsMembership(member role, granted membership) bool {
	group, _ := a.findRole(granted.Group)
	return member.Name != a.SessionRole && (member.Origin == originCopied || group.Origin == originCopied)
}

// accessQuery is a format string that takes the expression of a role's password.
const accessQuery = `
WITH RECURSIVE privileged_role (role_oid) AS (
    SELECT refobjid FROM pg_shdepend JOIN pg_database ON pg_database.oid IN (dbid, CASE classid WHEN pg_database.tableoid THEN objid END)
    WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass
    UNION SELECT unnest('{pg_read_all_data,pg_write_all_data}'::regrole[])
    UNION SELECT relowner FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
    UNION SELECT member FROM privileged_role JOIN pg_auth_members ON roleid = role_oid)
SELECT json_build_object(
    'database', datname, 'session_role', current_user, 'is_superuser', current_setting('is_superuser')::boolean,
    'has_passwords', has_table_privilege('pg_authid', 'SELECT'), 'is_restored', EXISTS (SELECT FROM lagproof.schema_restore),
    'server_version', current_setting('server_version_num')::integer, 'database_owner', pg_get_userbyid(datdba),
    'database_grants', ARRAY(
        SELECT json_build_object('grantee', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE '"' || replace(pg_get_userbyid(grantee), '"', '""') || '"' END,
            'privilege', privilege_type, 'is_grantable', is_grantable)
        FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))),
    'settings', ARRAY(
        SELECT json_build_object('role', pg_get_userbyid(nullif(setrole, 0)), 'is_in_database', setdatabase <> 0, 'name', option_name, 'value', option_value)
        FROM pg_db_role_setting, pg_options_to_table(setconfig)
        WHERE setdatabase = pg_database.oid OR (setdatabase = 0 AND setrole <> 0) ORDER BY setrole, setdatabase, option_name),
    'roles', ARRAY(
        SELECT json_build_object(
            'name', rolname,
            'origin', CASE WHEN is_copied THEN 'copied' WHEN NOT is_copied THEN 'preexisting' END,
            'login_options', concat(CASE WHEN NOT rolcanlogin THEN 'NO' END, 'LOGIN CONNECTION LIMIT ', rolconnlimit,
                ' VALID UNTIL ' || quote_literal(rolvaliduntil::text)),
            'options', concat(CASE WHEN NOT rolinherit THEN 'NO' END, 'INHERIT ', CASE WHEN NOT rolcreaterole THEN 'NO' END, 'CREATEROLE ',
                CASE WHEN NOT rolcreatedb THEN 'NO' END, 'CREATEDB ',
                CASE WHEN NOT rolsuper THEN 'NO' END, 'SUPERUSER ', CASE WHEN NOT rolreplication THEN 'NO' END, 'REPLICATION ',
                CASE WHEN NOT rolbypassrls THEN 'NO' END, 'BYPASSRLS'),
            'is_superuser', rolsuper,
            'password', %s,
            'parameter_privileges', ARRAY(
                SELECT DISTINCT concat(privilege_type, ' ON PARAMETER "', replace(parname, '"', '""'), '"')
                FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee = pg_roles.oid AND NOT rolsuper ORDER BY 1),
            'memberships', ARRAY(
                SELECT json_build_object('group', pg_get_userbyid(roleid), 'is_admin', bool_or(admin_option),
                    'affects_database', roleid IN (TABLE privileged_role)
                        AND bool_or(NOT to_jsonb(pg_auth_members) @> '{"inherit_option": false, "set_option": false}'), 'options',
                    'INHERIT ' || max(to_jsonb(pg_auth_members) ->> 'inherit_option') || ', SET ' || max(to_jsonb(pg_auth_members) ->> 'set_option'))
                FROM pg_auth_members WHERE member = pg_roles.oid GROUP BY roleid ORDER BY roleid))
        FROM pg_roles LEFT JOIN lagproof.role_origin ON role_name = rolname
        WHERE rolname !~ '^pg_' ORDER BY rolname))
FROM pg_database WHERE datname = current_database()`

func loadAccess(ctx context.Context, querier postgres.Querier) (result access, err error) {
	var passwordExpression string
	err = querier.QueryRow(ctx, `SELECT CASE WHEN has_table_privilege('pg_authid', 'SELECT')
		THEN '(SELECT rolpassword FROM pg_authid WHERE oid = pg_roles.oid)' ELSE 'NULL' END`).Scan(&passwordExpression)
	if err == nil {
		err = querier.QueryRow(ctx, fmt.Sprintf(accessQuery, passwordExpression)).Scan(&result)
	}
	if err != nil {
		return result, fmt.Errorf("read roles: %w", err)
	}
	return result, nil
}

// exportAccess keeps only the name of a role that this server had before it became a target.
func exportAccess(ctx context.Context, connection *pgx.Conn) (access, error) {
	result, err := loadAccess(ctx, connection)
	for index, exported := range result.Roles {
		if exported.Origin == originPreexisting {
			result.Roles[index] = role{Name: exported.Name, Origin: originPreexisting}
		}
	}
	return result, err
}
