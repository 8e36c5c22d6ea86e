package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

// pg_hba_file_rules shows the file and not the rules that the server has loaded. They differ after an edit without a
// reload, and after a reload of a file with an invalid line, which keeps the earlier rules.

const (
	rulePrivilegesSQL = `SELECT has_table_privilege('pg_hba_file_rules', 'SELECT')
		AND has_function_privilege('pg_hba_file_rules()', 'EXECUTE'), has_function_privilege('pg_stat_file(text)', 'EXECUTE')`
	// A valid line can have an error too, such as hostssl without TLS.
	ruleFileSQL = `SELECT coalesce(json_agg(rule), '[]')::text, coalesce(bool_and(auth_method IS NOT NULL), false),
		pg_conf_load_time() FROM pg_hba_file_rules AS rule`
	// Before version 16, pg_hba_file_rules has no file_name.
	ruleModificationSQL = `SELECT max((pg_stat_file(name)).modification) FROM (SELECT current_setting('hba_file')
		UNION SELECT to_json(rule) ->> 'file_name' FROM pg_hba_file_rules AS rule) AS file (name)`
)

// ErrRulesUnreadable reports that lagproof's role cannot read pg_hba_file_rules.
var ErrRulesUnreadable = errors.New("lagproof's role cannot read pg_hba_file_rules")

// ruleFile is one read of pg_hba.conf.
type ruleFile struct {
	// rules is a JSON array of the rows of pg_hba_file_rules.
	rules   string
	isValid bool
	// loadedAt is when the reading backend last loaded its configuration.
	loadedAt time.Time
	// isModified is set if the file is known to be newer than loadedAt.
	isModified bool
}

// loadedRules is a rule set that the server is known to have loaded.
type loadedRules struct {
	rules string
	run   serverRun
	// loadedAt is ruleFile.loadedAt on the monitor connection.
	loadedAt time.Time
}

func readRuleFile(ctx context.Context, connection *pgx.Conn) (file ruleFile, err error) {
	var isReadable, canReadModification bool
	if err := connection.QueryRow(ctx, rulePrivilegesSQL).Scan(&isReadable, &canReadModification); err != nil {
		return file, fmt.Errorf("read the privileges on pg_hba_file_rules: %w", err)
	} else if !isReadable {
		return file, ErrRulesUnreadable
	}
	err = connection.QueryRow(ctx, ruleFileSQL).Scan(&file.rules, &file.isValid, &file.loadedAt)
	if err == nil && canReadModification {
		var modifiedAt time.Time
		err = connection.QueryRow(ctx, ruleModificationSQL).Scan(&modifiedAt)
		file.isModified = modifiedAt.After(file.loadedAt)
	}
	if err != nil {
		return file, fmt.Errorf("read pg_hba_file_rules: %w", err)
	}
	return file, nil
}

// readRuleSets returns the rule sets that must all admit a client: the loaded one, and the file's if that is another
// valid one. An error in postgresql.conf keeps a reload of pg_hba.conf from changing pg_conf_load_time.
func (c *Copy) readRuleSets(ctx context.Context) ([]string, error) {
	var file ruleFile
	var run serverRun
	var readErr error
	if err := c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		if file, readErr = readRuleFile(ctx, current.connection); errors.Is(readErr, ErrRulesUnreadable) {
			return nil
		}
		run = current.run
		return readErr
	}); err != nil || readErr != nil {
		return nil, cmp.Or(err, readErr)
	}
	loaded := c.loadedRules.Load()
	if loaded == nil || loaded.run != run || !loaded.loadedAt.Equal(file.loadedAt) {
		rules, err := c.readLoadedRules(ctx)
		if err != nil {
			return nil, err
		}
		loaded = &loadedRules{rules: rules, run: run, loadedAt: file.loadedAt}
		c.loadedRules.Store(loaded)
	}
	if file.isValid && file.rules != loaded.rules {
		return []string{loaded.rules, file.rules}, nil
	}
	return []string{loaded.rules}, nil
}

// readLoadedRules returns a *LoginError unless the file is what the server has loaded. It needs a new connection,
// because an idle backend handles a reload only at its next query.
func (c *Copy) readLoadedRules(ctx context.Context) (string, error) {
	var file ruleFile
	if err := c.runOnNewConnection(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
		file, err = readRuleFile(ctx, connection)
		return err
	}); err != nil {
		return "", err
	}
	const consequence = ", so the gateway cannot tell which rules the server applies"
	switch {
	case !file.isValid:
		return "", &LoginError{pgerrcode.InvalidAuthorizationSpecification, "pg_hba.conf has an invalid line" +
			consequence + "; correct the error that pg_hba_file_rules shows, and reload"}
	case file.isModified:
		return "", &LoginError{pgerrcode.InvalidAuthorizationSpecification,
			"pg_hba.conf has changed since it was loaded" + consequence + "; run pg_reload_conf()"}
	default:
		return file.rules, nil
	}
}
