package install

import (
	"context"
	_ "embed"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

var (
	//go:embed publications.sql
	publicationsSQL string
	//go:embed complete_install.sql
	completeInstallSQL string
)

// BuildDefinitionsSQL returns the idempotent script that applies the migrations and defines every function of
// schema lagproof. state and epoch initialize a new copy, and have no effect on an installed one.
func BuildDefinitionsSQL(state control.State, epoch uint64) string {
	return strings.Join([]string{
		control.GetInstallSQL(state),
		fence.BuildInstallSQL(fence.Options{IsPrimary: state == control.StatePrimary, Epoch: epoch}),
		ddl.BuildInstallSQL(),
		UpgradeGateSQL,
		fence.TableGuardsSQL,
	}, "\n")
}

// BuildBaseSQL returns the script that creates schema lagproof and the publications. It
// locks none of the application's tables.
func BuildBaseSQL(environment *host.Environment, version dialect.Version, state control.State, epoch uint64) string {
	parts := []string{
		version.Adapt(BuildDefinitionsSQL(state, epoch)),
		buildMisplacedObjectsFunctionSQL(),
		control.BuildIdentitySQL(environment.GetOwnCopyIdentity()),
		publicationsSQL,
		completeInstallSQL,
		migrations.BuildRecordSQL(GetDefinitionsDigest(version)),
		BuildOptionsSQL(environment.Config.Schema),
	}
	return strings.Join(parts, "\n") + "\n"
}

// BuildOptionsSQL returns the statement that makes lagproof.enabled_option follow settings. It writes only a change.
func BuildOptionsSQL(settings config.Schema) string {
	const name = "'schema.allow_privileged_functions'"
	if settings.AllowPrivilegedFunctions {
		return "INSERT INTO lagproof.enabled_option VALUES (" + name + ") ON CONFLICT DO NOTHING;"
	}
	return "DELETE FROM lagproof.enabled_option WHERE name = " + name + ";"
}

// FormatExclusionsSQL returns the statements that follow BuildBaseSQL.
func FormatExclusionsSQL(exclusions []string) string {
	var script strings.Builder
	for _, name := range exclusions {
		script.WriteString("INSERT INTO lagproof.excluded_table VALUES (" + postgres.QuoteLiteral(name) + ");\n")
	}
	return script.String()
}

// BuildPrimarySQL is BuildBaseSQL for the primary on connection, with the tables that the configuration leaves out.
func BuildPrimarySQL(ctx context.Context, environment *host.Environment, connection *pgx.Conn, epoch uint64) (string, error) {
	exclusions, err := GetSelection(environment.Config.Schema).LoadExclusions(ctx, connection)
	script := BuildBaseSQL(environment, dialect.GetVersion(connection.PgConn()), control.StatePrimary, epoch)
	return script + FormatExclusionsSQL(exclusions), err
}

// The statements that undo BuildBaseSQL.
const (
	DropPublicationsSQL = `DO $block$ BEGIN
    EXECUTE coalesce((SELECT 'DROP PUBLICATION ' || string_agg(pubname, ', ') FROM pg_publication WHERE pubname ~ '` +
		control.PublicationPattern + `'), '');
END $block$;
`
	DropSchemaSQL = "DROP SCHEMA IF EXISTS " + control.SchemaName + " CASCADE;\n"
)

// The statements that update the OIDs and names which schema lagproof stores.
const (
	RelinkIdentitiesSQL = "SELECT lagproof.relink_replica_identities();"
	RelinkObjectsSQL    = "SELECT lagproof.relink_objects()"
)
