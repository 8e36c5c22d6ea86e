package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"

	"github.com/spf13/cobra"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/repair"
)

// A batch locks its table against writers, so it has at most these many rows and bytes.
const (
	maxRestoreRowCount  = 1000
	maxRestoreByteCount = 4 << 20
)

type restoreResult struct {
	RestoredCount int64 `json:"restored_count"`
	// SkippedCount is the number of rows whose key the primary or an earlier line has.
	SkippedCount int64 `json:"skipped_count"`
}

// rowRestorer sends consecutive rows with the same table and columns as one request.
type rowRestorer struct {
	session   *session
	shard     string
	request   repair.RestoreRequest
	byteCount int
	// sitesByShard has the site whose quarantine the input comes from.
	sitesByShard map[string]string
	// preparedTables is keyed by shard and table.
	preparedTables map[[2]string]bool
	result         restoreResult
}

func (o *quarantineOptions) newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore FILE", Short: "Write exported rows to the primary", Args: cobra.ExactArgs(1),
		Long: "Read lines of 'quarantine export' for one site, and insert each row whose key the primary lacks.\n" +
			"Pass only the rows that the primary has lost: the application may have deleted the others.\n\n" +
			"The command first rebuilds the table's indexes, and then blocks its writers for each 1,000 rows. It runs no\n" +
			"trigger, but checks foreign keys. A column that was added since gets its default. A standby that still has the\n" +
			"primary's lost page then has those rows twice, which the scrub reports with the remedy.",
		Example: "  lagproof quarantine export --site cloud-a --unproven >rows.jsonl\n  lagproof quarantine restore lost.jsonl",
	}
	overwrites := command.Flags().Bool("overwrite", false, "also replace the primary's row with the same key")
	command.RunE = o.withSession(func(command *cobra.Command, session *session) error {
		file, err := os.Open(command.Flags().Arg(0))
		if err != nil {
			return withExitStatus(exitUsage, err)
		}
		defer func() { _ = file.Close() }()
		restorer := rowRestorer{
			session: session, sitesByShard: map[string]string{}, preparedTables: map[[2]string]bool{},
			request: repair.RestoreRequest{Actor: audit.FillDefaults(audit.Entry{}).Actor, Overwrites: *overwrites},
		}
		err = restorer.restoreLines(command.Context(), json.NewDecoder(file), o.isSelected)
		return cmp.Or(o.printResult(command, restorer.result, func(output io.Writer) {
			fmt.Fprintf(output, "Restored %d rows, and skipped %d that the primary has.\n",
				restorer.result.RestoredCount, restorer.result.SkippedCount)
		}), err)
	})
	return command
}

func (o *quarantineOptions) isSelected(row repair.QuarantinedRow) bool {
	return row.Shard == cmp.Or(o.shard, row.Shard) && row.Site == cmp.Or(o.site, row.Site) &&
		row.Table == cmp.Or(o.table, row.Table) && (row.IsUnproven || !o.isUnprovenOnly)
}

func (r *rowRestorer) restoreLines(ctx context.Context, input *json.Decoder, isSelected func(repair.QuarantinedRow) bool) error {
	for rowNumber := 1; ; rowNumber++ {
		var row repair.QuarantinedRow
		var values map[string]*string
		err := input.Decode(&row)
		if errors.Is(err, io.EOF) {
			return r.sendBatch(ctx)
		} else if err == nil {
			err = json.Unmarshal(row.Values, &values)
		}
		if err != nil || len(values) == 0 {
			return exitErrorf(exitUsage, "row %d of the file is not a line of 'quarantine export' with values: %v", rowNumber, err)
		}
		if isSelected(row) {
			if err := r.addRow(ctx, row, values); err != nil {
				return err
			}
		}
	}
}

func (r *rowRestorer) addRow(ctx context.Context, row repair.QuarantinedRow, values map[string]*string) error {
	if r.sitesByShard[row.Shard] = cmp.Or(r.sitesByShard[row.Shard], row.Site); r.sitesByShard[row.Shard] != row.Site {
		return exitErrorf(exitUsage, "the file has rows of the sites %s and %s, which saved the same rows; select one with --site",
			r.sitesByShard[row.Shard], row.Site)
	}
	rows := r.request.Rows
	if len(rows) > 0 && (len(rows) == maxRestoreRowCount || r.byteCount >= maxRestoreByteCount || row.Shard != r.shard ||
		row.Table != r.request.Table || !maps.EqualFunc(rows[0], values, func(_, _ *string) bool { return true })) {
		if err := r.sendBatch(ctx); err != nil {
			return err
		}
	}
	r.shard, r.request.Table, r.request.Rows = row.Shard, row.Table, append(r.request.Rows, values)
	r.byteCount += len(row.Values)
	return nil
}

func (r *rowRestorer) sendBatch(ctx context.Context) error {
	if len(r.request.Rows) == 0 {
		return nil
	}
	if _, err := r.session.selectShards(r.shard); err != nil {
		return err
	}
	state, err := r.session.readState(ctx)
	if err != nil {
		return err
	}
	primary, isFound := r.session.config.FindAgent(r.shard, state.PrimarySite)
	if !isFound {
		return exitErrorf(exitUsage, "a row of the file names the shard %q, which has no primary", r.shard)
	}
	table := [2]string{r.shard, r.request.Table}
	r.request.IsPrepared, r.preparedTables[table] = r.preparedTables[table], true
	restoredCount, err := repair.RestoreEndpoint.Call(ctx, r.session.client, primary, r.request)
	if err != nil {
		return err
	}
	r.result.RestoredCount += restoredCount
	r.result.SkippedCount += int64(len(r.request.Rows)) - restoredCount
	r.request.Rows, r.byteCount = nil, 0
	return nil
}
