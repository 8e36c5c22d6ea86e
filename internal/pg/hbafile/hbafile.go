// Package hbafile reads a server's pg_hba.conf, whose rules the gateways apply to their clients.
//
// pg_hba_file_rules shows the file and not the rules that the server has loaded. They differ after an edit without a
// reload, and after a reload of a file with an invalid line, which keeps the earlier rules.
package hbafile

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	privilegesSQL = `SELECT has_table_privilege('pg_hba_file_rules', 'SELECT')
		AND has_function_privilege('pg_hba_file_rules()', 'EXECUTE'), has_function_privilege('pg_stat_file(text)', 'EXECUTE')`
	// A valid line can have an error too, such as hostssl without TLS.
	rulesSQL = `SELECT coalesce(json_agg(rule), '[]')::text, coalesce(bool_and(auth_method IS NOT NULL), false),
		pg_conf_load_time() FROM pg_hba_file_rules AS rule`
	// Before version 16, pg_hba_file_rules has no file_name.
	modificationSQL = `SELECT max((pg_stat_file(name)).modification) FROM (SELECT current_setting('hba_file')
		UNION SELECT to_json(rule) ->> 'file_name' FROM pg_hba_file_rules AS rule) AS file (name)`
)

// ErrUnreadable reports that lagproof's role cannot read pg_hba_file_rules.
var ErrUnreadable = errors.New("lagproof's role cannot read pg_hba_file_rules")

// File is one read of pg_hba.conf.
type File struct {
	// Rules is a JSON array of the rows of pg_hba_file_rules.
	Rules   string
	IsValid bool
	// LoadedAt is when the reading backend last loaded its configuration.
	LoadedAt time.Time
	// IsModified is set if the file is known to be newer than LoadedAt.
	IsModified bool
}

// Read returns the file, or ErrUnreadable.
func Read(ctx context.Context, querier postgres.Querier) (file File, err error) {
	var isReadable, canReadModification bool
	if err := querier.QueryRow(ctx, privilegesSQL).Scan(&isReadable, &canReadModification); err != nil {
		return file, fmt.Errorf("read the privileges on pg_hba_file_rules: %w", err)
	} else if !isReadable {
		return file, ErrUnreadable
	}
	err = querier.QueryRow(ctx, rulesSQL).Scan(&file.Rules, &file.IsValid, &file.LoadedAt)
	if err == nil && canReadModification {
		var modifiedAt time.Time
		err = querier.QueryRow(ctx, modificationSQL).Scan(&modifiedAt)
		file.IsModified = modifiedAt.After(file.LoadedAt)
	}
	if err != nil {
		return file, fmt.Errorf("read pg_hba_file_rules: %w", err)
	}
	return file, nil
}

// DescribeProblem says why the file may not be what the server has loaded, and how to correct that. Both are empty if
// it is.
func (f File) DescribeProblem() (problem, remedy string) {
	switch {
	case !f.IsValid:
		return "pg_hba.conf has an invalid line", "correct the error that pg_hba_file_rules shows, and reload"
	case f.IsModified:
		return "pg_hba.conf has changed since it was loaded", "run pg_reload_conf()"
	}
	return "", ""
}
