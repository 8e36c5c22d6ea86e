package main

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/test/harness"
)

// noteSet has the values of a table's column note, each of which identifies one version of one row.
type noteSet map[string]bool

func readNotes(ctx context.Context, dsn, query string) (noteSet, error) {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	notes, note := noteSet{}, ""
	rows, _ := connection.Query(ctx, query) // ForEachRow returns the error.
	_, err = pgx.ForEachRow(rows, []any{&note}, func() error {
		notes[note] = true
		return nil
	})
	return notes, errors.Join(err, connection.Close(ctx))
}

// checkPreserved requires that each of expected is still in table at site, or has entered its quarantine after since.
func (r *run) checkPreserved(ctx context.Context, site, table string, expected noteSet, since time.Time) error {
	// The table comes first, because a row can only move from there to the quarantine.
	stored, err := readNotes(ctx, r.endpoints.Shards[0].Copies[site].DSN, "SELECT note FROM "+table)
	if err != nil {
		return err
	}
	missing := maps.Clone(expected)
	maps.DeleteFunc(missing, func(note string, _ bool) bool { return stored[note] })
	replacedCount := len(missing)
	result := r.runCommand(ctx, "quarantine", "export", "--site", site, "--table", table)
	if result.ExitStatus != harness.ExitSuccess {
		return errors.New(result.String())
	}
	for line := range strings.Lines(result.Stdout) {
		var entry struct {
			CreatedAt time.Time `json:"created_at"`
			Values    struct{ Note string }
		}
		if err := json.Unmarshal([]byte(line), &entry); err != nil {
			return err
		}
		if entry.CreatedAt.After(since) {
			delete(missing, entry.Values.Note)
		}
	}
	r.logf("%s has replaced %d of %d rows of %s", site, replacedCount, len(expected), table)
	r.coverage["replaced rows found in the quarantine"] += replacedCount - len(missing)
	for note := range missing {
		r.recordLoss("%d rows of %s at %s are neither there nor in the quarantine, such as %q", len(missing), table, site, note)
		break
	}
	return nil
}
