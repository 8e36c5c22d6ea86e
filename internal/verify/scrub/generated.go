package scrub

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// Stored generated values are not in the feed, so the scrub proves them equal in two steps: each copy's
// values equal its own expressions, and a replica's equal what the primary computes from the same inputs.
// The second step finds what no catalog shows, such as another library version.

// generateEndpoint evaluates, on the primary, the stored generated columns of a table.
const generateEndpoint rpc.Endpoint[generateRequest, generateResponse] = "/scrub/generate"

// maxGenerateRequestSize is the size of the inputs at which they are sent.
const maxGenerateRequestSize = 1 << 20

var errGeneratesOtherValue = errors.New(
	"a stored generated column differs from what the primary computes for the same row",
)

//go:embed generated_check.sql
var generatedCheckSQL string

type generateRequest struct {
	// SchemaDigest identifies the table and its definition.
	SchemaDigest rowhash.Digest `json:"SchemaDigest"`
	ColumnNames  []string       `json:"ColumnNames"`
	Rows         []change.Tuple `json:"Rows"`
}

type generateResponse struct {
	// Digests has the digest of the generated text of each row. It is empty if the primary has no
	// such table, which the verdict reports unless replicated DDL restarts the scrub.
	Digests []rowhash.Digest `json:"Digests"`
}

// generation is the result of generatedCheckSQL. It is the zero value for a table without stored generated columns.
type generation struct {
	storedSQL, computedSQL string
	inputNames             []string
}

func loadGeneration(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (generation, error) {
	var loaded generation
	err := conn.QueryRow(ctx, generatedCheckSQL, table.OID).Scan(&loaded.storedSQL,
		&loaded.computedSQL, &loaded.inputNames)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return loaded, err
}

// generatedChecker checks the stored generated values of the rows that one reader returns.
type generatedChecker struct {
	*tableScrubber
	// inputIndexes selects request.ColumnNames from the values of a row.
	inputIndexes []int
	request      generateRequest
	requestSize  int
	// digests has the digest of the stored text of each of request.Rows.
	digests []rowhash.Digest
}

// newGeneratedChecker makes reader return the last value that addRow needs. It returns nil for a table
// without stored generated columns.
func (s *tableScrubber) newGeneratedChecker(
	ctx context.Context, conn *pgx.Conn, reader *snapshot.Reader,
) (*generatedChecker, error) {
	if !s.table.HasGeneratedColumns() {
		return nil, nil
	}
	loaded, err := loadGeneration(ctx, conn, s.table.Catalog)
	if err != nil || loaded.storedSQL == "" {
		return nil, err
	}
	reader.ExtraExpression = fmt.Sprintf(`(SELECT (%[1]s COLLATE "C" = %[2]s)::integer::text || %[1]s FROM (SELECT stored.tableoid, stored.*) AS checked_row)`,
		loaded.storedSQL, loaded.computedSQL)
	checker := &generatedChecker{tableScrubber: s, request: generateRequest{SchemaDigest: s.table.SchemaDigest}}
	// The key names a differing row, and the first column gives rows to an expression without inputs.
	for index, column := range reader.Columns {
		if index == 0 || slices.Contains(loaded.inputNames, column.Name) ||
			slices.Contains(s.table.Catalog.KeyColumns, column.Name) {
			checker.inputIndexes, checker.request.ColumnNames =
				append(checker.inputIndexes, index), append(checker.request.ColumnNames, column.Name)
		}
	}
	return checker, nil
}

// addRow adds a row to chunk. The last of values is 1 if the generated columns equal their expressions
// and otherwise 0, followed by their text.
func (c *generatedChecker) addRow(ctx context.Context, chunk *digestindex.Chunk, values []change.Value) error {
	values, checked := values[:len(values)-1], values[len(values)-1].Data
	if checked[0] == '0' {
		return chunk.AddStaleRow(values, checked[1:])
	}
	if err := chunk.AddRow(values); err != nil || len(values) == 0 {
		return err
	}
	inputs := make([]change.Value, len(c.inputIndexes))
	for position, index := range c.inputIndexes {
		inputs[position] = values[index]
	}
	row := change.AppendTuple(nil, inputs...)
	c.request.Rows, c.digests = append(c.request.Rows, row), append(c.digests, rowhash.HashBytes(checked[1:]))
	c.requestSize += len(row)
	if c.requestSize < maxGenerateRequestSize {
		return nil
	}
	return c.compareWithPrimary(ctx)
}

// compareWithPrimary checks the rows since the last call. A difference makes the table pending until a pass finds none.
func (c *generatedChecker) compareWithPrimary(ctx context.Context) error {
	request, digests, env := c.request, c.digests, c.service.env
	c.request.Rows, c.digests, c.requestSize = nil, nil, 0
	state, _ := env.Topology.Get()
	if len(digests) == 0 || state.PrimarySite == env.Node.Site {
		return nil
	}
	primary, _ := env.Config.FindAgent(env.Node.Shard, state.PrimarySite)
	response, err := generateEndpoint.Call(ctx, env.Client, primary, request)
	if err != nil {
		return fmt.Errorf("compute the generated columns on the primary: %w", err)
	}
	for index, digest := range response.Digests {
		if digest != digests[index] {
			err := fmt.Errorf("%w, with key %q", errGeneratesOtherValue, c.describeKey(request.Rows[index]))
			return errors.Join(err, c.index.SuspendTable(c.table.ID, errGeneratesOtherValue.Error()))
		}
	}
	return nil
}

func (c *generatedChecker) describeKey(row change.Tuple) (texts []string) {
	values := row.AppendValues(nil)
	for _, name := range c.table.Catalog.KeyColumns {
		texts = append(texts, string(values[slices.Index(c.request.ColumnNames, name)].Data))
	}
	return texts
}

// findTable returns nil if the copy has no table with schemaDigest now.
func (s *Service) findTable(ctx context.Context, schemaDigest rowhash.Digest) (*digestindex.Table, error) {
	index, err := s.hasher.WaitForIndex(ctx)
	// A replica can replay DDL before the primary's hasher has seen it.
	for isCurrent := false; err == nil; isCurrent, err = true, s.hasher.WaitUntilCurrent(ctx) {
		tables, hasCurrentCatalog := index.GetTables()
		switch position := slices.IndexFunc(tables, func(table digestindex.Table) bool {
			return table.SchemaDigest == schemaDigest
		}); {
		case !hasCurrentCatalog:
			return nil, errCatalogIsStale
		case position >= 0:
			return &tables[position], nil
		case isCurrent:
			return nil, nil
		}
	}
	return nil, err
}

func (s *Service) generateValues(ctx context.Context, request generateRequest) (response generateResponse, err error) {
	if state, _ := s.env.Topology.Get(); state.PrimarySite != s.env.Node.Site {
		return response, rpc.Errorf(rpc.CodeUnavailable, "site %s is not the primary", s.env.Node.Site)
	}
	table, err := s.findTable(ctx, request.SchemaDigest)
	if table == nil {
		return response, err
	}
	err = s.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		response.Digests, err = hashGeneratedValues(ctx, conn.Conn(), table.Catalog, request)
		return err
	})
	return response, err
}

// hashGeneratedValues returns errCatalogIsStale if the OID of table has no stored generated column any more.
func hashGeneratedValues(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, request generateRequest,
) (digests []rowhash.Digest, err error) {
	columns := make([]catalog.Column, len(request.ColumnNames))
	for position, name := range request.ColumnNames {
		columns[position], _ = table.FindColumn(name)
	}
	var input tablesql.InputRows
	for _, row := range request.Rows {
		input.AppendRow(row.AppendValues(nil)...)
	}
	err = snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
		loaded, err := loadGeneration(ctx, conn, table)
		if err != nil || loaded.computedSQL == "" {
			return cmp.Or[error](err, errCatalogIsStale)
		}
		return reader.EvaluateRows(ctx, loaded.computedSQL, columns, &input, func(values []change.Value) error {
			digests = append(digests, rowhash.HashBytes(values[0].Data))
			return nil
		})
	})
	return digests, err
}
