package repair

import (
	"context"
	"math"
	"strconv"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// storedVersion is what the xmin of a row of the primary says.
type storedVersion struct {
	status walscan.WriteStatus
	// isRewritten is true if a rewrite of the table may have stored the row.
	isRewritten bool
}

// versionCounts summarizes the primary's rows with one key.
type versionCounts struct {
	byStatus    [walscan.NotWritten + 1]int64
	isRewritten bool
}

// readVersions returns the version of each of rows that is not absent on the primary. That of an unreadable row is
// unknown.
func (c *rowClassifier) readVersions(ctx context.Context, rows []ledger.DivergedRow) ([]storedVersion, error) {
	versions := make([]storedVersion, len(rows))
	var indexes []int
	var keys []change.Tuple
	for index, row := range rows {
		difference := row.Differences[c.replicaSite]
		if difference.Primary.Sum.Count > 0 && !isAbsentOnPrimary(difference) {
			indexes, keys = append(indexes, index), append(keys, row.Key)
		}
	}
	var err error
	if len(keys) > 0 && c.table.IsKeyless() {
		keys, err = c.pass.hasher.FindRows(ctx, c.table.Catalog.Name, keys)
	}
	if len(keys) == 0 || err != nil {
		return versions, err
	}
	countsByKey, err := c.readVersionCounts(ctx, keys)
	if isCausedByDamage(err) {
		return versions, nil
	} else if err != nil {
		return nil, err
	}
	for keyIndex, index := range indexes {
		// The duplicates that the replica has too need no explanation.
		var sharedCount int64
		if c.table.IsKeyless() {
			sharedCount = rows[index].Differences[c.replicaSite].Replica.Sum.Count
		}
		counts := countsByKey[string(keys[keyIndex])]
		versions[index].isRewritten = counts.isRewritten
		switch {
		case counts.byStatus[walscan.NotWritten]+counts.byStatus[walscan.Unknown] <= sharedCount:
			// A row that has been deleted since is written too.
			versions[index].status = walscan.Written
		case counts.byStatus[walscan.Written]+counts.byStatus[walscan.Unknown] == 0:
			versions[index].status = walscan.NotWritten
		}
	}
	return versions, nil
}

// readVersionCounts takes keys or, for a table without a key, whole rows.
func (c *rowClassifier) readVersionCounts(ctx context.Context, keys []change.Tuple) (map[string]versionCounts, error) {
	conn, err := postgres.Connect(ctx, c.pass.env.GetDatabase(), component)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	countsByKey := make(map[string]versionCounts, len(keys))
	for _, key := range keys {
		countsByKey[string(key)] = versionCounts{}
	}
	return countsByKey, snapshot.Read(ctx, conn, c.table.Catalog, func(reader *snapshot.Reader) error {
		var encoded change.Tuple
		countRow := func(values []change.Value) error {
			last := len(values) - 1
			encoded = change.AppendTuple(encoded[:0], values[:last]...)
			xmin, err := strconv.ParseUint(string(values[last].Data), 10, 32)
			if counts, isSelected := countsByKey[string(encoded)]; isSelected {
				version := c.evidence.classifyXMin(uint32(xmin), reader.Snapshot)
				counts.byStatus[version.status]++
				counts.isRewritten = counts.isRewritten || version.isRewritten
				countsByKey[string(encoded)] = counts
			}
			return err
		}
		reader.ExtraExpression = "stored.xmin::pg_catalog.text"
		if c.table.IsKeyless() {
			return reader.ReadPages(ctx, 0, math.MaxUint32, countRow)
		}
		textKeys := make([]snapshot.Key, len(keys))
		for index, key := range keys {
			textKeys[index] = snapshot.NewKey(key.AppendValues(nil))
		}
		reader.Columns = tablesql.GetKeyColumns(c.table.Catalog)
		return reader.ReadKeys(ctx, textKeys, countRow)
	})
}

// classifyXMin takes the xmin of a row that was read in current.
func (e *tableEvidence) classifyXMin(xmin uint32, current snapshot.Snapshot) storedVersion {
	switch {
	case e.fillers.GetStatus(xmin) == walscan.Written:
		return storedVersion{status: walscan.Written, isRewritten: true}
	case uint64(xmin-uint32(e.nextXID)) < current.XMax-e.nextXID:
		return storedVersion{status: walscan.Written}
	default:
		return storedVersion{
			status: e.writers.GetStatus(xmin), isRewritten: e.lastAlterXID != 0 && int32(xmin-e.lastAlterXID) <= 0,
		}
	}
}
