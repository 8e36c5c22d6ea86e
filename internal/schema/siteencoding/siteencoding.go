// Package siteencoding keeps lagproof.other_encoding current, which lists the other sites' encodings that differ from this copy's.
package siteencoding

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// encodingEndpoint gives the primary a replica's encoding, and returns the primary's.
const encodingEndpoint rpc.Endpoint[siteEncoding, siteEncoding] = "/schema/encoding"

type siteEncoding struct {
	Site     string `json:"site"`
	Encoding string `json:"encoding"`
}

// Register serves the endpoint that Exchange calls.
func Register(environment *host.Environment) {
	agent.HandleRequest(environment, encodingEndpoint, func(ctx context.Context, connection *pgx.Conn, replica siteEncoding) (siteEncoding, error) {
		return siteEncoding{Site: environment.Node.Site, Encoding: GetServerEncoding(connection)},
			saveEncoding(ctx, environment, connection, replica)
	})
}

// GetServerEncoding returns the encoding of the database of connection.
func GetServerEncoding(connection *pgx.Conn) string {
	return connection.PgConn().ParameterStatus("server_encoding")
}

// Exchange reports the encoding of a replica to the primary.
func Exchange(ctx context.Context, environment *host.Environment, connection *pgx.Conn) (siteEncoding, error) {
	return agent.CallPrimary(ctx, environment, encodingEndpoint,
		siteEncoding{Site: environment.Node.Site, Encoding: GetServerEncoding(connection)})
}

// Synchronize updates lagproof.other_encoding on a replica and on its primary.
func Synchronize(ctx context.Context, environment *host.Environment, connection *pgx.Conn) error {
	primary, err := Exchange(ctx, environment, connection)
	if err != nil {
		return err
	}
	return saveEncoding(ctx, environment, connection, primary)
}

// saveEncoding writes only a change. It also deletes the rows of sites that have left the migration. SQL_ASCII is not
// converted.
func saveEncoding(ctx context.Context, environment *host.Environment, connection *pgx.Conn, other siteEncoding) error {
	state, _ := environment.Topology.Get()
	var runningSites []string
	for _, site := range environment.Config.Sites {
		if state.IsRunningAt(site.Name) {
			runningSites = append(runningSites, site.Name)
		}
	}
	encodings := []string{GetServerEncoding(connection), other.Encoding}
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
