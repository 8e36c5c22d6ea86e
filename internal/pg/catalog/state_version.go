package catalog

import (
	"context"
	_ "embed"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

var (
	//go:embed sql/schema_version.sql
	schemaVersionSQL string
	//go:embed sql/access_version.sql
	accessVersionSQL string

	schemaVersionQuery = ExpandSQL(schemaVersionSQL)
	stateVersionQuery  = "SELECT (" + schemaVersionQuery + "), (" + accessVersionSQL +
		`), has_table_privilege('pg_authid', 'SELECT')`
)

// passwordVersionQuery hashes the row versions, so that the result says nothing about a password.
const passwordVersionQuery = "SELECT concat(' ', sum(hashtext(xmin::text))) FROM pg_authid"

// The parts of a StateVersion, as ListChanges names them.
const (
	PartSchema = "the schema"
	PartAccess = "a role or a property of the database"
)

// StateVersion identifies the state of one copy that the change log does not carry. It is comparable, and two
// values are comparable only if they come from the same copy.
type StateVersion struct {
	// Schema covers the definitions of all permanent objects, unlogged tables included, and the names of roles.
	Schema string `json:"schema" cbor:"schema"`
	// Access covers roles, memberships and the database's owner, grants and settings, and passwords if they are
	// readable.
	Access string `json:"access" cbor:"access"`
}

// ListChanges returns the parts that differ from earlier.
func (v StateVersion) ListChanges(earlier StateVersion) (parts []string) {
	if v.Schema != earlier.Schema {
		parts = append(parts, PartSchema)
	}
	if v.Access != earlier.Access {
		parts = append(parts, PartAccess)
	}
	return parts
}

// ReadStateVersion reads only system catalogs, and locks no table of the application.
func ReadStateVersion(ctx context.Context, querier postgres.Querier) (StateVersion, error) {
	var version StateVersion
	var canReadPasswords bool
	var passwordVersion string
	err := querier.QueryRow(ctx, stateVersionQuery, dialect.Adapter).Scan(&version.Schema, &version.Access, &canReadPasswords)
	if err == nil && canReadPasswords {
		err = querier.QueryRow(ctx, passwordVersionQuery).Scan(&passwordVersion)
	}
	if err != nil {
		return StateVersion{}, fmt.Errorf("read the version of the catalog and the roles: %w", err)
	}
	version.Access += passwordVersion
	return version, nil
}

// ReadSchemaVersion returns StateVersion.Schema.
func ReadSchemaVersion(ctx context.Context, querier postgres.Querier) (version string, err error) {
	if err := querier.QueryRow(ctx, schemaVersionQuery).Scan(&version); err != nil {
		return "", fmt.Errorf("read the catalog's version: %w", err)
	}
	return version, nil
}
