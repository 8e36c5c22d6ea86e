package adopt

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// probeEndpoint reports whether the advisory lock with the given key is held in the agent's database. Every stored
// property of a physical copy equals the original's, so only such a live probe tells them apart.
const probeEndpoint rpc.Endpoint[int64, probeResponse] = "/adopt/probe"

type probeResponse struct {
	IsLocked bool   `json:"is_locked"`
	Origin   origin `json:"origin"`
}

// origin is equal for a database and its physical copies.
type origin struct {
	SystemIdentifier int64  `json:"system_identifier"`
	DatabaseOID      uint32 `json:"database_oid"`
}

func readOrigin(ctx context.Context, querier postgres.Querier) (result origin, err error) {
	err = querier.QueryRow(ctx,
		"SELECT system_identifier, oid FROM pg_control_system(), pg_database WHERE datname = current_database()",
	).Scan(&result.SystemIdentifier, &result.DatabaseOID)
	return result, err
}

func (a *adopter) answerProbe(ctx context.Context, key int64) (response probeResponse, err error) {
	conn, err := postgres.Connect(ctx, a.getDatabase(), component)
	if err != nil {
		return response, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	if err := conn.QueryRow(ctx, "SELECT NOT pg_try_advisory_xact_lock_shared($1)", key).
		Scan(&response.IsLocked); err != nil {
		return response, err
	}
	response.Origin, err = readOrigin(ctx, conn)
	return response, err
}

// probeOtherCopies returns the origin of the primary, and an error finding if conn reaches the primary or the copy
// that identity names. The lock lasts as long as conn, so the result holds for every later statement of conn.
func (a *adopter) probeOtherCopies(
	ctx context.Context,
	conn *pgx.Conn,
	identity postgres.Identity,
) (primary origin, _ []preflight.Finding, err error) {
	state, err := a.env.Topology.Read(ctx)
	if err != nil {
		return primary, nil, err
	}
	a.env.Topology.Advance(state)
	sites := []string{state.PrimarySite}
	if identity != "" {
		index := slices.IndexFunc(a.env.Config.GetSiteNames(), func(site string) bool {
			return identity == a.env.GetCopyIdentity(a.env.Node.Shard, site)
		})
		if index < 0 {
			return primary, []preflight.Finding{
				preflight.DescribeOtherCopy(fmt.Errorf("%w: it is %s", postgres.ErrOtherCopy, identity)),
			}, nil
		}
		if site := a.env.Config.GetSiteNames()[index]; site != state.PrimarySite && slices.Contains(state.Sites, site) {
			sites = append(sites, site)
		}
	}
	key := rand.Int64()
	if _, err := conn.Exec(ctx, "SELECT pg_advisory_lock($1)", key); err != nil {
		return primary, nil, err
	}
	for _, site := range sites {
		agent, _ := a.env.Config.FindAgent(a.env.Node.Shard, site)
		response, err := probeEndpoint.Call(ctx, a.env.Client, agent, key)
		if err != nil {
			return primary, nil, fmt.Errorf("confirm that the database is not that of site %s: %w", site, err)
		}
		if response.IsLocked {
			return primary, []preflight.Finding{preflight.DescribeSharedDatabase(site, a.env.Node.Shard)}, nil
		}
		if site == state.PrimarySite {
			primary = response.Origin
		}
	}
	return primary, nil, nil
}
