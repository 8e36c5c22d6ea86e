package adopt

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

const (
	preparedQuery = "SELECT ARRAY(SELECT gid FROM pg_prepared_xacts WHERE database = current_database() ORDER BY gid)"
	// endClientSessionsSQL ends the readers of the former standby, and the writers that wait at its fence with their locks.
	endClientSessionsSQL = `
		SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
		WHERE datname = current_database() AND backend_type = 'client backend' AND NOT starts_with(application_name, $1)
			AND lagproof.can_terminate_role(usesysid)`
	// unfinishedIndexesQuery lists what a concurrent build or drop had left at the fork. The log has the whole statement.
	unfinishedIndexesQuery = `
		SELECT ARRAY(
			SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class ON oid = indexrelid
			WHERE NOT indisvalid AND relkind = 'i' AND NOT relispartition AND relnamespace <> 'pg_toast'::regnamespace)`
)

// isUnwrittenClone reports whether conn, whose database is a physical copy with identity, has the primary's fence, and
// that has admitted no write since the fork. Whatever is unfinished there is then the primary's.
func (a *adopter) isUnwrittenClone(ctx context.Context, conn *pgx.Conn, identity postgres.Identity) (bool, error) {
	if identity != a.getPrimaryIdentity() {
		return false, nil
	}
	anchor, err := readAnchor(ctx, conn)
	if err != nil {
		return false, err
	}
	return fence.HasAdmittedNoWriteAfterRun(ctx, conn, anchor.ServerStartTime)
}

// discardUnfinishedWork needs an unwritten clone. The log supplies whatever the primary has finished since the fork.
func discardUnfinishedWork(ctx context.Context, conn *pgx.Conn, preparedNames []string) error {
	if _, err := conn.Exec(ctx, endClientSessionsSQL, dialect.Adapter, postgres.ApplicationNamePrefix); err != nil {
		return fmt.Errorf("end the sessions of the seed's clients: %w", err)
	}
	var statements, indexNames []string
	for _, name := range preparedNames {
		statements = append(statements, "ROLLBACK PREPARED "+postgres.QuoteLiteral(name))
	}
	if err := conn.QueryRow(ctx, unfinishedIndexesQuery).Scan(&indexNames); err != nil {
		return fmt.Errorf("list the invalid indexes: %w", err)
	}
	for _, name := range indexNames {
		statements = append(statements, "SET LOCAL lock_timeout = '10s'; DROP INDEX "+name)
	}
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("run %s: %w", statement, err)
		}
	}
	return nil
}

// describePreparedTransactions is for a database that may have prepared them itself.
func describePreparedTransactions(names []string) (findings []preflight.Finding) {
	for _, name := range names {
		literal := postgres.QuoteLiteral(name)
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityError, Object: "prepared transaction " + literal,
			Problem: "holds locks and prevents the creation of a replication slot",
			Remedy:  "Run ROLLBACK PREPARED " + literal + " on this copy. If it commits on the primary, its rows arrive from there.",
		})
	}
	return findings
}

// describeRemnants warns of what a promoted standby has left outside the adopted database. A standby shows neither.
func describeRemnants(own, primary server) (findings []preflight.Finding) {
	if own.UpstreamSlot != "" && slices.Contains(primary.InactiveSlots, own.UpstreamSlot) {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityWarning, Object: "replication slot " + own.UpstreamSlot,
			Problem: "served this server as a standby, and still retains WAL and can hold back VACUUM on the primary",
			Remedy:  "Unless another standby uses it, run SELECT pg_drop_replication_slot(" + postgres.QuoteLiteral(own.UpstreamSlot) + ") there.",
		})
	}
	for _, name := range own.PreparedDatabases {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityWarning, Object: "database " + name,
			Problem: "has a prepared transaction, which prevents the creation of a replication slot on this server",
			Remedy:  "Unless that database is adopted too, run ROLLBACK PREPARED in it.",
		})
	}
	return findings
}
