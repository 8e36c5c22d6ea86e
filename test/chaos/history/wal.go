package history

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
)

// LabelClientsSQL makes every client transaction leave its epoch stamp in the WAL of the copy that runs it.
// The trigger does not fire for replicated changes.
const LabelClientsSQL = `
CREATE FUNCTION label_client_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_logical_emit_message(true, 'client', coalesce(current_setting('lagproof.epoch', true), ''));
    IF NEW.status = '` + UnstampedStatus + `' THEN
        PERFORM pg_logical_emit_message(true, 'unstamped', (extract(epoch FROM now()) * 1000000)::bigint::text);
    END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER label_client_write AFTER INSERT ON scan_event FOR EACH ROW EXECUTE FUNCTION label_client_write();
`

// UnstampedStatus is the status of a scan that sets Commit.UnstampedBeginTime for its transaction.
const UnstampedStatus = "unstamped"

// LabelCorruptionSQL sets Commit.IsCorruption for the transaction that runs it.
const LabelCorruptionSQL = `SELECT pg_logical_emit_message(true, 'corruption', '')`

// LabelSeedSQL makes ReadCommits omit the earlier commits, which are another copy's, and keep their rows.
const LabelSeedSQL = `SELECT pg_logical_emit_message(true, 'seed', '')`

// ReadCommits returns every transaction that the copy at dsn has committed.
func ReadCommits(ctx context.Context, dsn string) ([]Commit, error) {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer func() { _ = connection.Close(ctx) }()
	// Only flushed WAL is decoded. In PostgreSQL 18.6, test_decoding crashes the server on an aborted transaction with
	// a subtransaction that has exceeded logical_decoding_work_mem.
	for _, statement := range []string{"CHECKPOINT", "SET logical_decoding_work_mem = '1GB'"} {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return nil, err
		}
	}
	rows, _ := connection.Query(ctx, // ForEachRow returns the error.
		"SELECT data FROM pg_logical_slot_peek_changes($1, NULL, NULL, 'include-timestamp', 'on')",
		devcluster.HistorySlot)
	replay := replayer{tables: map[string]map[string]row{}}
	for table := range freightColumns {
		replay.tables[table] = map[string]row{}
	}
	var line string
	_, err = pgx.ForEachRow(rows, []any{&line}, func() error { return replay.addLine(line) })
	return replay.commits, err
}

// replayer rebuilds a copy's rows from the lines of test_decoding.
type replayer struct {
	tables  map[string]map[string]row
	current Commit
	commits []Commit
}

func (r *replayer) addLine(line string) (err error) {
	switch kind, rest, _ := strings.Cut(line, " "); {
	case kind == "COMMIT":
		_, timestamp, _ := strings.Cut(rest, " ")
		r.current.At, err = time.Parse("(at 2006-01-02 15:04:05.999999-07)", timestamp)
		r.commits = append(r.commits, r.current)
		r.current = Commit{Row: r.current.Row, Digest: r.current.Digest}
	case kind == "table":
		table, rest, _ := strings.Cut(rest, ": ")
		operation, tuples, _ := strings.Cut(rest, ": ")
		r.addChange(table, operation, tuples)
	case strings.HasPrefix(line, "message: transactional: 1 prefix: client,"):
		_, epoch, _ := strings.Cut(rest, "content:")
		r.current.IsFromClient, r.current.ClientEpoch = true, parseInteger(epoch)
	case strings.HasPrefix(line, "message: transactional: 1 prefix: unstamped,"):
		_, microseconds, _ := strings.Cut(rest, "content:")
		r.current.UnstampedBeginTime = time.UnixMicro(parseInteger(microseconds))
	case strings.HasPrefix(line, "message: transactional: 1 prefix: corruption,"):
		r.current.IsCorruption = true
	case strings.HasPrefix(line, "message: transactional: 1 prefix: seed,"):
		r.commits, r.current = nil, Commit{Digest: r.current.Digest}
	}
	return err
}

func (r *replayer) addChange(table, operation, tuples string) {
	switch {
	case operation == "TRUNCATE":
		for name := range strings.SplitSeq(table, ", ") {
			if strings.HasPrefix(name, "public.") {
				r.current.ChangeCount++
			}
			for key := range r.tables[name] {
				r.removeRow(name, key)
			}
		}
	case table == "lagproof.marker" && operation == "INSERT":
		r.current.ChangeCount++
		r.current.MarkerKind = parseTuple(tuples, nil)["kind"]
	case table == `lagproof."position"`:
		values := parseTuple(tuples, nil)
		r.current.Row = PositionRow{
			State:        values["state"],
			IsReported:   values[`"position"`] != "" || values["state"] == StateStreaming,
			HasDeviated:  values[`"position"`] == "" && values["state"] == StateStreaming,
			Position:     parseInteger(cmp.Or(values[`"position"`], values["applied_position"])),
			Generation:   parseInteger(values["generation"]),
			IsCheckpoint: values["is_checkpoint"] == "true",
		}
	case r.tables[table] != nil:
		r.current.ChangeCount++
		r.applyRowChange(table, operation, tuples)
	case strings.HasPrefix(table, "public."):
		r.current.ChangeCount++
	}
}

func (r *replayer) applyRowChange(table, operation, tuples string) {
	oldKey, newTuple, hasOldKey := strings.Cut(strings.TrimPrefix(tuples, "old-key: "), " new-tuple: ")
	if !hasOldKey {
		newTuple = oldKey
	}
	oldRow := r.removeRow(table, parseTuple(oldKey, nil)["id"])
	if operation == "DELETE" {
		return
	}
	newRow := parseTuple(newTuple, oldRow)
	r.tables[table][newRow["id"]] = newRow
	digest := computeDigest(table, newRow)
	r.current.Digest.All += digest.All
	r.current.Digest.Intact += digest.Intact
	if table == "public.scan_event" && operation == "INSERT" {
		r.current.RequestIDs = append(r.current.RequestIDs, parseInteger(newRow["request_id"]))
	}
}

func (r *replayer) removeRow(table, key string) row {
	oldRow, isPresent := r.tables[table][key]
	if isPresent {
		delete(r.tables[table], key)
		digest := computeDigest(table, oldRow)
		r.current.Digest.All -= digest.All
		r.current.Digest.Intact -= digest.Intact
	}
	return oldRow
}

// parseTuple parses "name[type]:value ...". No value of the freight workload contains an apostrophe.
// An unchanged TOAST value comes from oldRow.
func parseTuple(text string, oldRow row) row {
	values := row{}
	for text != "" {
		var name, value string
		name, text, _ = strings.Cut(text, "[")
		_, text, _ = strings.Cut(text, "]:")
		if quoted, isQuoted := strings.CutPrefix(text, "'"); isQuoted {
			values[name], text, _ = strings.Cut(quoted, "'")
			text = strings.TrimPrefix(text, " ")
			continue
		}
		switch value, text, _ = strings.Cut(text, " "); value {
		case "null":
		case "unchanged-toast-datum":
			values[name] = oldRow[name]
		default:
			values[name] = value
		}
	}
	return values
}

// parseInteger returns zero for an empty text.
func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}
