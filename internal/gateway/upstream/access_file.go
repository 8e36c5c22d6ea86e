package upstream

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/hbafile"
)

// ErrRulesUnreadable is hbafile.ErrUnreadable.
var ErrRulesUnreadable = hbafile.ErrUnreadable

// loadedRules is a rule set that the server is known to have loaded.
type loadedRules struct {
	rules string
	run   serverRun
	// loadedAt is hbafile.File.LoadedAt on the monitor connection.
	loadedAt time.Time
}

// readRuleSets returns the rule sets that must all admit a client: the loaded one, and the file's if that is another
// valid one. An error in postgresql.conf keeps a reload of pg_hba.conf from changing pg_conf_load_time.
func (c *Copy) readRuleSets(ctx context.Context) ([]string, error) {
	var file hbafile.File
	var run serverRun
	var readErr error
	if err := c.useMonitor(ctx, func(ctx context.Context, current *monitor) error {
		if file, readErr = hbafile.Read(ctx, current.connection); errors.Is(readErr, ErrRulesUnreadable) {
			return nil
		}
		run = current.run
		return readErr
	}); err != nil || readErr != nil {
		return nil, cmp.Or(err, readErr)
	}
	loaded := c.loadedRules.Load()
	if loaded == nil || loaded.run != run || !loaded.loadedAt.Equal(file.LoadedAt) {
		rules, err := c.readLoadedRules(ctx)
		if err != nil {
			return nil, err
		}
		loaded = &loadedRules{rules: rules, run: run, loadedAt: file.LoadedAt}
		c.loadedRules.Store(loaded)
	}
	if file.IsValid && file.Rules != loaded.rules {
		return []string{loaded.rules, file.Rules}, nil
	}
	return []string{loaded.rules}, nil
}

// readLoadedRules returns a *LoginError unless the file is what the server has loaded. It needs a new connection,
// because an idle backend handles a reload only at its next query.
func (c *Copy) readLoadedRules(ctx context.Context) (string, error) {
	var file hbafile.File
	if err := c.runOnNewConnection(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
		file, err = hbafile.Read(ctx, connection)
		return err
	}); err != nil {
		return "", err
	}
	if problem, remedy := file.DescribeProblem(); problem != "" {
		return "", &LoginError{pgerrcode.InvalidAuthorizationSpecification,
			problem + ", so the gateway cannot tell which rules the server applies; " + remedy}
	}
	return file.Rules, nil
}
