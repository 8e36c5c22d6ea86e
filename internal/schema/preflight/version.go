package preflight

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/features.sql
var featuresSQL string

const (
	// infiniteIntervalVersion is the first major version that reads the two extreme intervals as infinite.
	infiniteIntervalVersion = 17
	// intervalScanTimeout is short because verification reports such a value too.
	intervalScanTimeout = 3 * time.Second

	// intervalScanBlock takes a table name. Only the extreme intervals have that many years and days.
	intervalScanBlock = `
DECLARE
    row_id tid := (SELECT scanned.ctid FROM ONLY %s AS scanned
        WHERE ROW(scanned.*)::text ~ '178956970 years (7 mons 2147483647 days 2562047788:00:54.775807|-8 mons -2147483648 days -2562047788:00:54.775808)' LIMIT 1);
BEGIN
    IF row_id IS NOT NULL THEN
        RAISE interval_field_overflow USING DETAIL = row_id;
    END IF;
END`
)

// Features are the parts of PostgreSQL that depend on its version. Used, KeywordNames and ExtremeIntervals
// are read on the primary only, and the available ones on the other copies.
type Features struct {
	// Used maps a built-in function, catalog column or setting to an object that needs it.
	Used      map[string]string `json:"used"`
	Available []string          `json:"available"`
	// KeywordNames are the names of objects that a later version has among its Keywords.
	KeywordNames      []string          `json:"keyword_names"`
	Keywords          []string          `json:"keywords"`
	ExtensionVersions map[string]string `json:"extension_versions"`
	// AvailableExtensionVersions holds a name and a version, separated by a space.
	AvailableExtensionVersions []string `json:"available_extension_versions"`
	// ExtremeIntervals maps a table to the ctid of a row with the largest or the smallest interval.
	ExtremeIntervals map[string]string `json:"extreme_intervals"`
}

func loadFeatures(
	ctx context.Context, querier postgres.Querier, options Options, facts Facts,
) (features Features, err error) {
	if err := querier.QueryRow(ctx, catalog.ExpandSQL(featuresSQL), dialect.Adapter, options.IsPrimary).Scan(&features); err != nil {
		return features, fmt.Errorf("list the features that depend on the version: %w", err)
	}
	if !options.IsPrimary || facts.MajorVersion >= infiniteIntervalVersion {
		return features, nil
	}
	rows, _ := querier.Query(ctx, `
		SELECT DISTINCT attrelid FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
		WHERE 'interval'::regtype IN (pg_type.oid, typelem, typbasetype)`)
	tableOIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	if err != nil {
		return features, err
	}
	result, err := scanTables(ctx, querier, options, tableScan{
		block: intervalScanBlock, sqlState: pgerrcode.IntervalFieldOverflow, timeout: intervalScanTimeout,
		isSelected: func(table *catalog.Table) bool { return slices.Contains(tableOIDs, table.OID) },
	})
	features.ExtremeIntervals = result.rowIDs
	return features, err
}

// compareVersions returns what the source uses and the target's version lacks or treats differently.
func compareVersions(source, target Facts) (findings []Finding) {
	own, expected := target.Features, source.Features
	if own.Available == nil {
		return nil
	}
	for _, feature := range subtract(slices.Sorted(maps.Keys(expected.Used)), own.Available) {
		findings = append(findings, newError(expected.Used[feature],
			fmt.Sprintf("uses %s, which PostgreSQL %d lacks", feature, target.MajorVersion),
			"Change or drop it on the source."))
	}
	if names := subtract(expected.KeywordNames, subtract(expected.KeywordNames, own.Keywords)); len(names) > 0 {
		findings = append(findings, newWarning("the name "+strings.Join(names, ", "),
			fmt.Sprintf(
				"is a keyword of PostgreSQL %d, where a statement without quotes around it can fail or mean "+
					"something else",
				target.MajorVersion,
			),
			"Quote it in the application's statements, function bodies and DDL."))
	}
	for _, table := range slices.Sorted(maps.Keys(expected.ExtremeIntervals)) {
		if target.MajorVersion >= infiniteIntervalVersion {
			findings = append(findings, newError(table, fmt.Sprintf("has the largest or smallest interval in the row "+
				"with ctid %s, which PostgreSQL %d reads as infinite",
				expected.ExtremeIntervals[table], target.MajorVersion), "Change each such value by a microsecond."))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expected.ExtensionVersions)) {
		version := expected.ExtensionVersions[name]
		createdVersion, isCreated := own.ExtensionVersions[name]
		isUnavailable := slices.Contains(target.AvailableExtensions, name) &&
			!slices.Contains(own.AvailableExtensionVersions, name+" "+version)
		if isCreated && createdVersion != version || !isCreated && isUnavailable {
			findings = append(findings, newWarning("extension "+name,
				fmt.Sprintf("cannot keep the source's version %s here", version),
				"Update it on the source, or accept the difference before cutover."))
		}
	}
	return findings
}
