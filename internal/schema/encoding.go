package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// encodingEndpoint gives the primary a replica's encoding, and returns the primary's.
const encodingEndpoint rpc.Endpoint[siteEncoding, siteEncoding] = "/schema/encoding"

type siteEncoding struct {
	Site     string `json:"site"`
	Encoding string `json:"encoding"`
}

func getServerEncoding(connection *pgx.Conn) string {
	return connection.PgConn().ParameterStatus("server_encoding")
}

// exchangeEncodings reports the encoding of a replica to the primary.
func exchangeEncodings(ctx context.Context, environment *host.Environment, connection *pgx.Conn) (siteEncoding, error) {
	return callPrimary(ctx, environment, encodingEndpoint,
		siteEncoding{Site: environment.Node.Site, Encoding: getServerEncoding(connection)})
}

func (s *Service) handleEncoding(ctx context.Context, connection *pgx.Conn, replica siteEncoding) (siteEncoding, error) {
	return siteEncoding{Site: s.environment.Node.Site, Encoding: getServerEncoding(connection)},
		s.saveEncoding(ctx, connection, replica)
}

// synchronizeEncodings updates lagproof.other_encoding on a replica and on its primary.
func (s *Service) synchronizeEncodings(ctx context.Context, connection *pgx.Conn) error {
	primary, err := exchangeEncodings(ctx, s.environment, connection)
	if err != nil {
		return err
	}
	return s.saveEncoding(ctx, connection, primary)
}

// saveEncoding writes only a change. It also deletes the rows of sites that have left the migration. SQL_ASCII is not
// converted.
func (s *Service) saveEncoding(ctx context.Context, connection *pgx.Conn, other siteEncoding) error {
	state, _ := s.environment.Topology.Get()
	var runningSites []string
	for _, site := range s.environment.Config.Sites {
		if state.IsRunningAt(site.Name) {
			runningSites = append(runningSites, site.Name)
		}
	}
	encodings := []string{getServerEncoding(connection), other.Encoding}
	isConverted := encodings[0] != encodings[1] && !slices.Contains(encodings, "SQL_ASCII")
	_, err := connection.Exec(ctx, `
		WITH deleted AS (
			DELETE FROM lagproof.other_encoding
			WHERE CASE WHEN site = $1 THEN NOT $3 OR encoding <> $2 ELSE site <> ALL ($4) END)
		INSERT INTO lagproof.other_encoding SELECT $1, $2 WHERE $3 ON CONFLICT DO NOTHING`,
		other.Site, other.Encoding, isConverted, runningSites)
	if err != nil {
		return fmt.Errorf("write lagproof.other_encoding: %w", err)
	}
	return nil
}

// installEncodingTriggers completes the tables that an earlier release has fenced. The upgrade of schema lagproof
// cannot, because it locks none of the application's tables.
func (s *Service) installEncodingTriggers(ctx context.Context, connection *pgx.Conn) error {
	if catalog.IsLosslessEncoding(getServerEncoding(connection)) {
		return nil
	}
	rows, _ := connection.Query(ctx, `
		SELECT nspname, relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE relkind = 'r' AND pg_class.oid IN (
			SELECT tgrelid FROM pg_trigger WHERE tgname = $1
			EXCEPT SELECT tgrelid FROM pg_trigger WHERE tgname = $2 AND tgenabled = 'A')`,
		fence.TriggerName, fence.EncodingTriggerName)
	options := s.environment.Config.Schema
	steps, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (Step, error) {
		var table change.TableName
		err := row.Scan(&table.Schema, &table.Table)
		statement := "SELECT lagproof.reconcile_encoding_trigger(" + postgres.QuoteLiteral(table.SQL()) + ");"
		return newTableStep(table, shareRowExclusive, statement, options), err
	})
	if err != nil {
		return fmt.Errorf("list the tables without trigger %s: %w", fence.EncodingTriggerName, err)
	}
	return runTableSteps(ctx, connection, steps, options)
}
