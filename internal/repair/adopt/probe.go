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

// probeEndpoint reports whether the advisory lock with the given key is held in the agent's database, or on a standby that
// its connection string lists. Every stored property of a physical copy equals the original's, so only such a live probe
// tells them apart.
const probeEndpoint rpc.Endpoint[int64, probeResponse] = "/adopt/probe"

const isLockedQuery = "SELECT NOT pg_try_advisory_xact_lock_shared($1)"

type probeResponse struct {
	IsLocked bool   `json:"is_locked"`
	Server   server `json:"server"`
}

// origin is equal for a database and its physical copies.
type origin struct {
	SystemIdentifier int64  `json:"system_identifier"`
	DatabaseOID      uint32 `json:"database_oid"`
}

// server describes the server of a database. A setting that the role may not read is empty.
type server struct {
	Origin origin `json:"origin"`
	// WALBytes is the end of the WAL, or 0 on a standby.
	WALBytes     int64  `json:"wal_bytes"`
	StandbyNames string `json:"standby_names"`
	// Archive is a hash of the settings with which the server archives WAL, or empty if it does not.
	Archive string `json:"archive"`
	// UpstreamSlot is primary_slot_name. InactiveSlots are physical.
	UpstreamSlot  string   `json:"upstream_slot"`
	InactiveSlots []string `json:"inactive_slots"`
	// PreparedDatabases are the other databases that have a prepared transaction.
	PreparedDatabases []string `json:"prepared_databases"`
}

const serverQuery = `
	SELECT json_build_object(
		'origin', json_build_object('system_identifier', system_identifier, 'database_oid', oid::bigint),
		'wal_bytes', CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_lsn() - '0/0' END,
		'standby_names', current_setting('synchronous_standby_names'),
		'archive', (
			SELECT encode(sha256(convert_to(string_agg(setting, ' ' ORDER BY name), 'UTF8')), 'hex') FROM pg_settings
			WHERE name IN ('archive_command', 'archive_library') AND setting !~ '^(|:|(/usr)?(/bin/)?true)$'
				AND current_setting('archive_mode') <> 'off'),
		'upstream_slot', (SELECT setting FROM pg_settings WHERE name = 'primary_slot_name'),
		'prepared_databases', ARRAY(SELECT DISTINCT database FROM pg_prepared_xacts WHERE database <> datname),
		'inactive_slots', ARRAY(SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active))
	FROM pg_control_system(), pg_database WHERE datname = current_database()`

func readServer(ctx context.Context, querier postgres.Querier) (result server, err error) {
	err = querier.QueryRow(ctx, serverQuery).Scan(&result)
	return result, err
}

func (a *adopter) answerProbe(ctx context.Context, key int64) (response probeResponse, err error) {
	conn, err := postgres.Connect(ctx, a.getDatabase(), component)
	if err != nil {
		return response, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	if err := conn.QueryRow(ctx, isLockedQuery, key).Scan(&response.IsLocked); err != nil {
		return response, err
	}
	addresses, err := postgres.ListAddresses(a.getDatabase())
	for index := 0; index < len(addresses) && err == nil && !response.IsLocked; index++ {
		// The caller is connected to its server, so one that is down is another.
		if standby, connectErr := postgres.ConnectToStandby(ctx, a.getDatabase(), addresses[index], component); connectErr == nil {
			err = standby.QueryRow(ctx, isLockedQuery, key).Scan(&response.IsLocked)
			postgres.Close(standby)
		}
	}
	if err == nil {
		response.Server, err = readServer(ctx, conn)
	}
	return response, err
}

// probeOtherCopies returns the server of the primary, and an error finding if conn reaches the primary or the copy
// that identity names. The lock lasts as long as conn, so the result holds for every later statement of conn.
func (a *adopter) probeOtherCopies(
	ctx context.Context,
	conn *pgx.Conn,
	identity postgres.Identity,
) (primary server, _ []preflight.Finding, err error) {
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
			primary = response.Server
		}
	}
	return primary, nil, nil
}
