package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

const catalogChangesPerCutover = 4

// createRolesSQL creates the roles that catalogChanges alter, one for each change of a run.
const createRolesSQL = `
	CREATE ROLE auditor;
	SELECT format('CREATE ROLE clerk_%s LOGIN IN ROLE auditor', n) FROM generate_series(0, 99) AS n \gexec
`

// catalogChange is a statement with the condition that holds from its commit on. Both contain a number in place of #.
type catalogChange struct{ statement, condition string }

var catalogChanges = []catalogChange{
	{"CREATE ROLE added_#", "to_regrole('added_#') IS NOT NULL"},
	{"DROP ROLE clerk_#", "NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'clerk_#' AND rolcanlogin)"},
	{"REVOKE auditor FROM clerk_#", "NOT pg_has_role('clerk_#', 'auditor', 'MEMBER')"},
	{
		"ALTER ROLE clerk_# SET work_mem = '7MB'",
		"(SELECT rolconfig = '{work_mem=7MB}' FROM pg_roles WHERE rolname = 'clerk_#')",
	},
	{"GRANT SELECT ON archive TO clerk_#", "has_table_privilege('clerk_#', 'archive', 'SELECT')"},
	{"CREATE TABLE added_# (id integer PRIMARY KEY)", "to_regclass('added_#') IS NOT NULL"},
	{"CREATE VIEW added_# AS SELECT id FROM archive", "to_regclass('added_#') IS NOT NULL"},
}

// acknowledgedChange is a catalogChange that a client saw commit.
type acknowledgedChange struct {
	catalogChange
	shardIndex int
}

// changeCatalog sends a few catalogChanges through a gateway, while a cutover is between its preconditions and its end.
func (r *run) changeCatalog(ctx context.Context) {
	for range catalogChangesPerCutover {
		r.sleepUpTo(ctx, 8*cutoverLinkDelay)
		number, template := fmt.Sprint(r.catalogChangeCount), chooseItem(r.random, catalogChanges...)
		r.catalogChangeCount++
		next := acknowledgedChange{
			catalogChange{
				strings.ReplaceAll(template.statement, "#", number),
				strings.ReplaceAll(template.condition, "#", number),
			},
			r.random.IntN(shardCount),
		}
		shard := r.endpoints.Shards[next.shardIndex]
		statementCtx, cancel := context.WithTimeout(ctx, clientTimeout)
		connection, err := pgx.Connect(statementCtx, shard.Gateway)
		if err == nil {
			_, err = connection.Exec(statementCtx, next.statement)
			_ = connection.Close(statementCtx)
		}
		cancel()
		if err == nil {
			r.acknowledgedChanges = append(r.acknowledgedChanges, next)
		}
		r.logf("catalog change of %s: %q: error %v", shard.Name, next.statement, err)
	}
}

// checkCatalogChanges requires that the current primary shows every acknowledged change.
func (r *run) checkCatalogChanges(ctx context.Context) {
	if len(r.acknowledgedChanges) > 0 {
		r.pollStatus(ctx)
	}
	for _, acknowledged := range r.acknowledgedChanges {
		var isTrue bool
		shard, site := r.endpoints.Shards[acknowledged.shardIndex], r.getPrimarySite()
		err := queryRow(ctx, shard.Copies[site].DSN, "SELECT "+acknowledged.condition, &isTrue)
		if err != nil || !isTrue {
			r.recordLoss("the primary of %s at %s lacks the acknowledged %q (error %v)",
				shard.Name, site, acknowledged.statement, err)
		}
	}
}
