package upstream

import (
	"context"
	_ "embed"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/postgres"
)

//go:embed catalog.sql
var catalogSQL string

//go:embed functions.sql
var functionsSQL string

const (
	// catalogTimeout bounds one read of the catalog, which takes about a second for 10,000 tables.
	catalogTimeout = time.Minute
	// scanIntervalFactor is the minimum interval between routine runs of catalogFingerprintSQL, in multiples of its
	// duration on the server.
	scanIntervalFactor = 20
)

// MaxCatalogAge is how long after its last check a new connection may use an outdated catalog. Routine checks
// stop while a copy has no connections.
const MaxCatalogAge = 2 * time.Second

var emptyCatalog = &sqlscan.Catalog{}

// catalogFingerprintSQL changes whenever the result of catalogSQL or readTypes may have changed. Renaming a
// table renames its row type.
const catalogFingerprintSQL = `
	SELECT count(*)::text || ':' || coalesce(sum(xmin::text::bigint), 0)::text, ` + messageLevelSQL + `, clock_timestamp() - now() FROM (
		SELECT xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_trigger
		UNION ALL SELECT xmin FROM pg_rewrite UNION ALL SELECT xmin FROM pg_policy UNION ALL SELECT xmin FROM pg_inherits
		UNION ALL SELECT xmin FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384
		UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid NOT IN (SELECT oid FROM pg_class WHERE relpersistence = 't')
		UNION ALL SELECT xmin FROM pg_constraint WHERE contype = 'c' AND NOT pg_is_other_temp_schema(connamespace)
		UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND NOT pg_is_other_temp_schema(typnamespace)
	) AS object`

// catalogVersion is a result of catalogFingerprintSQL.
type catalogVersion struct {
	run         serverRun
	fingerprint string
	// messageLevel follows changes of client_min_messages in the configuration file.
	messageLevel string
}

// GetCatalog returns the catalog as of the last check.
func (c *Copy) GetCatalog() *sqlscan.Catalog { return c.catalog.Load() }

// AdoptCatalog uses the catalog of previous, which has the same schema, until the first check of this copy.
func (c *Copy) AdoptCatalog(previous *Copy) {
	c.catalog.CompareAndSwap(emptyCatalog, previous.GetCatalog())
}

// checkSince makes one round trip unless one started after requestedAt, so concurrent callers share it.
// With mustScan, or if a scan is due, that round trip looks for a change of the catalog.
func (c *Copy) checkSince(ctx context.Context, current *monitor, requestedAt time.Time, mustScan bool) (err error) {
	if current.scannedAt.After(requestedAt) || !mustScan && current.checkedAt.After(requestedAt) {
		return nil
	}
	startedAt := time.Now()
	if mustScan || startedAt.Sub(current.scannedAt) > scanIntervalFactor*current.scanDuration {
		err = c.observeVersion(ctx, current)
	} else {
		err = current.connection.Ping(ctx)
	}
	if err != nil {
		return fmt.Errorf("check server %s: %w", current.run.host.address, err)
	}
	current.checkedAt = startedAt
	return nil
}

func (c *Copy) observeVersion(ctx context.Context, current *monitor) error {
	startedAt, version := time.Now(), &catalogVersion{run: current.run}
	if err := current.connection.QueryRow(ctx, catalogFingerprintSQL).Scan(&version.fingerprint, &version.messageLevel, &current.scanDuration); err != nil {
		return err
	}
	if previous := c.observedVersion.Swap(version); previous == nil || *previous != *version {
		// The change may be an uninstallation.
		current.isInstalled = false
	}
	c.observedAt.Store(&startedAt)
	// The server's clock may have jumped.
	current.scannedAt, current.scanDuration = startedAt, min(current.scanDuration, time.Since(startedAt))
	return nil
}

// isCatalogOutdated reports whether a new connection must wait for refreshCatalog. A failover alone changes no fingerprint.
func (c *Copy) isCatalogOutdated() bool {
	loadedAt := c.loadedAt.Load()
	return loadedAt == nil || time.Since(*loadedAt) >= MaxCatalogAge && c.loadedVersion.Load().fingerprint != c.observedVersion.Load().fingerprint
}

// refreshCatalog reads the catalog and the types if checkSince has seen a change. It uses a connection of its
// own, because logins and cutovers wait for the monitor's.
func (c *Copy) refreshCatalog(ctx context.Context) error {
	if err := c.catalogLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.catalogLock.Release(1)
	observedAt, version := c.observedAt.Load(), c.observedVersion.Load()
	loaded := c.loadedVersion.Load()
	if loaded != nil && *loaded == *version {
		c.loadedAt.Store(observedAt)
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	connection, err := pgx.ConnectConfig(ctx, version.run.host.config)
	if err != nil {
		return fmt.Errorf("read function definitions: %w", err)
	}
	defer postgres.Close(connection)
	catalog, err := readCatalog(ctx, connection)
	if err != nil {
		return fmt.Errorf("read function definitions: %w", err)
	}
	types, err := readTypes(ctx, connection)
	if err == nil {
		if previous := c.catalog.Swap(catalog); loaded != nil && (catalog.HasEffectsBeyond(previous) || loaded.messageLevel != version.messageLevel) {
			c.generation.Add(1)
		}
		c.types.Store(types)
		c.loadedVersion.Store(version)
		c.loadedAt.Store(observedAt)
	}
	return err
}

// readCatalog reads the versions first, so that no definition is older than its version.
func readCatalog(ctx context.Context, connection *pgx.Conn) (*sqlscan.Catalog, error) {
	var function sqlscan.Function
	var name string
	functions := map[string]sqlscan.Function{}
	rows, _ := connection.Query(ctx, functionsSQL, pgx.QueryExecModeExec)
	if _, err := pgx.ForEachRow(rows, []any{&name, &function.Version, &function.IsReplaceable}, func() error {
		functions[name] = function
		return nil
	}); err != nil {
		return nil, err
	}
	rows, _ = connection.Query(ctx, catalogSQL, pgx.QueryExecModeExec)
	definitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sqlscan.Definition])
	if err != nil {
		return nil, err
	}
	return sqlscan.NewCatalog(definitions, functions), nil
}

// IsOutdated reports whether the connection may hold state that an older catalog did not reveal, or has another
// DefaultMessageLevel by now.
func (c *Connection) IsOutdated() bool { return c.generation != c.source.generation.Load() }
