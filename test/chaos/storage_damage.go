package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

// The servers that a storageDamage can hit.
const (
	serverTarget          = "the next cutover's target"
	serverRegion          = "a read region"
	serverPrimary         = "the primary"
	serverPromotedStandby = "the primary's standby, before its promotion"
)

// The kinds of storageDamage.
const (
	damageByte  = "a changed byte"
	damagePage  = "a zeroed page"
	damageIndex = "a changed index key"
)

const (
	pageSize        = 8192
	archiveRowCount = 1000
)

// createArchiveSQL creates a table that no client writes, so that its right content is known without lagproof.
var createArchiveSQL = fmt.Sprintf(`
	CREATE TABLE archive (id integer PRIMARY KEY, code text NOT NULL UNIQUE, note text NOT NULL);
	INSERT INTO archive SELECT n, 'code-' || md5(n::text), 'note-' || md5(n::text) FROM generate_series(1, %d) AS n;`,
	archiveRowCount)

// countIntactRowsSQL counts the right rows that the unique index finds, less any rows beyond the expected number.
var countIntactRowsSQL = fmt.Sprintf(`
	SELECT count(*) FILTER (WHERE (SELECT id = n AND note = 'note-' || md5(n::text) FROM archive WHERE code = 'code-' || md5(n::text)))
		- abs((SELECT count(note) FROM archive) - %[1]d)
	FROM generate_series(1, %[1]d) AS n`, archiveRowCount)

// storageDamage is a change to a data file of table archive that no WAL record describes.
type storageDamage struct {
	server, kind string
	shardIndex   int
}

// runDamageStep damages a server and then acts as an operator would. Damage of the target must not survive a cutover,
// although nobody asks for a scrub. Damage of the primary must not reach the intact copies.
func (r *run) runDamageStep(ctx context.Context, planned storageDamage) error {
	r.pollStatus(ctx)
	site := map[string]string{serverTarget: r.getCutoverTarget(), serverRegion: "cloud-b"}[planned.server]
	if site == "" {
		site = r.getPrimarySite()
	}
	shard := r.endpoints.Shards[planned.shardIndex]
	record := history.Fault{
		Description: fmt.Sprintf("%s on %s (%s at %s)", planned.kind, planned.server, shard.Name, site),
		Shard:       shard.Name,
		LosesState:  true, DamagesStorage: true, CanFailWrites: site == r.getPrimarySite(), InjectedAt: time.Now(),
	}
	defer func() {
		record.RecoveredAt = time.Now()
		r.updateHistory(func(h *history.History) { h.Faults = append(h.Faults, record) })
	}()
	r.logf("fault: %s", record.Description)
	if err := r.damageServer(ctx, planned, site); err != nil {
		return fmt.Errorf("inject %s: %w", record.Description, err)
	}
	var err error
	if planned.server == serverTarget {
		if result := r.runCutover(ctx, r.schedule.recoveryTimeout); result.ExitStatus != harness.ExitSuccess {
			return fmt.Errorf("no cutover after %s: %s", record.Description, result)
		}
		r.pollStatus(ctx)
	} else {
		err = r.repairDamage(ctx, planned, site)
	}
	for _, checkedSite := range devcluster.Sites {
		r.checkArchive(ctx, planned.shardIndex, checkedSite, "after "+record.Description)
	}
	return err
}

// repairDamage repeats the runbook's commands until a scrub finds nothing and the copies match.
func (r *run) repairDamage(ctx context.Context, planned storageDamage, site string) error {
	selection := []string{"--timeout", "20s", "--table", "public.archive"}
	for deadline := time.Now().Add(r.schedule.recoveryTimeout); time.Now().Before(deadline) &&
		host.Sleep(ctx, time.Second) == nil; {
		result := r.runCommand(ctx, append([]string{"scrub"}, selection...)...)
		if result.ExitStatus == harness.ExitSuccess &&
			r.runVerify(ctx, actionTimeout).ExitStatus == harness.ExitSuccess {
			return nil
		}
		if site == r.getPrimarySite() {
			r.checkArchive(ctx, planned.shardIndex, "cloud-c", "while the primary was damaged")
			r.logf("%s", r.runCommand(ctx, append([]string{"repair", "--from", "cloud-c"}, selection...)...))
		}
	}
	return fmt.Errorf("%s on %s was not repaired within %s", planned.kind, planned.server, r.schedule.recoveryTimeout)
}

func (r *run) checkArchive(ctx context.Context, shardIndex int, site, occasion string) {
	var intactRowCount int
	shard := r.endpoints.Shards[shardIndex]
	err := queryRow(ctx, shard.Copies[site].DSN, countIntactRowsSQL, &intactRowCount)
	if err != nil || intactRowCount != archiveRowCount {
		r.recordLoss("%s at %s has %d of %d intact rows in table archive %s (error %v)",
			shard.Name, site, intactRowCount, archiveRowCount, occasion, err)
	}
}

func queryRow(ctx context.Context, dsn, sql string, destination any) error {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	return errors.Join(connection.QueryRow(ctx, sql).Scan(destination), connection.Close(ctx))
}

// damageServer changes a file while its server is down, so that no buffer hides the change.
func (r *run) damageServer(ctx context.Context, planned storageDamage, site string) error {
	agent := r.endpoints.Shards[planned.shardIndex].Copies[site].Node
	node, relation := agent, "archive"
	if planned.server == serverPromotedStandby {
		node += standbySuffix
	}
	if planned.kind == damageIndex {
		relation = "archive_code_key"
	}
	path, err := r.flushRelation(ctx, planned, site, relation)
	if err != nil {
		return err
	}
	if err := r.runDev(ctx, "fault", "kill", node, onlyDatabaseOption); err != nil {
		return err
	}
	if err := errors.Join(
		r.damageRelationFile(path, planned.kind), r.runDev(ctx, "fault", "start", node),
	); err != nil || node == agent {
		return err
	}
	return errors.Join(r.waitForWrites(ctx), r.runDev(ctx, "fault", "failover", agent),
		r.runDev(ctx, "fault", "start", agent))
}

// flushRelation returns the path of a file that the server's next recovery does not write.
func (r *run) flushRelation(
	ctx context.Context, planned storageDamage, site, relation string,
) (path string, err error) {
	configuration, err := config.Load(filepath.Join(r.directory, devcluster.ConfigFileName))
	if err != nil {
		return "", err
	}
	serverConfig, err := pgx.ParseConfig(configuration.Shards[planned.shardIndex].Copies[site])
	if err != nil {
		return "", err
	}
	serverConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	statements := []string{"VACUUM FREEZE archive", "CHECKPOINT"}
	flushServer := func() error {
		connection, err := pgx.ConnectConfig(ctx, serverConfig)
		if err != nil {
			return err
		}
		for _, statement := range statements {
			_, statementErr := connection.Exec(ctx, statement)
			err = errors.Join(err, statementErr)
		}
		// A backend works in the data directory, which the server's own setting names through a descriptor.
		dataDirectory, linkErr := os.Readlink(fmt.Sprintf("/proc/%d/cwd", connection.PgConn().PID()))
		err = errors.Join(
			err, linkErr,
			connection.QueryRow(ctx, "SELECT pg_relation_filepath($1::text::regclass)", relation).Scan(&path),
		)
		path = filepath.Join(dataDirectory, path)
		return errors.Join(err, connection.Close(ctx))
	}
	if err := flushServer(); err != nil || planned.server != serverPromotedStandby {
		return path, err
	}
	// The standby replays the checkpoint meanwhile.
	serverConfig.ValidateConnect, statements =
		pgconn.ValidateConnectTargetSessionAttrsStandby, []string{"SELECT pg_sleep(1)", "CHECKPOINT"}
	err = flushServer()
	return path, err
}

func (r *run) damageRelationFile(path, kind string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	prefix := []byte("note-")
	if kind == damageIndex {
		prefix = []byte("code-")
	}
	// The middle of a page holds a live row or index entry. The first pages of an index hold none, or pivot keys.
	pageIndex := len(content)/pageSize - 2 - r.random.IntN(2)
	// A parallel load leaves empty pages at the end of a table.
	for pageIndex > 0 && !bytes.Contains(content[pageIndex*pageSize:][pageSize*3/4:pageSize], prefix) {
		pageIndex--
	}
	page := content[pageIndex*pageSize:][:pageSize]
	offset := bytes.Index(page[pageSize*3/4:], prefix)
	switch {
	case offset < 0:
		return fmt.Errorf("page %d of %s has no text %q", pageIndex, path, prefix)
	case kind == damagePage:
		clear(page)
	default:
		page[pageSize*3/4+offset+len(prefix)] = 'z'
	}
	return os.WriteFile(path, content, 0o600)
}
