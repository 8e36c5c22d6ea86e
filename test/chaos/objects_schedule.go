package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/oracle"
)

const objectRoundCount = 3

var (
	// crashPattern matches the description of a fault that crashes a server.
	crashPattern = regexp.MustCompile(`^(failover |kill \S+ (` + onlyDatabaseOption + `|for))`)
	// disconnectionPattern matches one that ends an agent's connections, and captures the agent's name.
	disconnectionPattern = regexp.MustCompile(`^(?:failover|kill|` + kindTerminate + `) (\S+)`)
)

// createObjectsSQL creates large objects and an unlogged table, each with a logged table that says what it must contain.
// No fence refuses a superuser's write of a large object, so an ordinary role writes them.
const createObjectsSQL = `
	CREATE ROLE scanner;
	CREATE TABLE attachment (slot integer PRIMARY KEY, object_id oid, digest text);
	CREATE UNLOGGED TABLE basket (slot integer PRIMARY KEY, content text);
	CREATE TABLE expected_basket (LIKE basket INCLUDING ALL);
	GRANT ALL ON attachment, basket, expected_basket TO scanner;
	CREATE FUNCTION generate_content() RETURNS bytea LANGUAGE sql AS 'SELECT repeat(md5(random()::text), (random() * 200)::integer)::bytea';
	CREATE FUNCTION change_attachment(chosen integer) RETURNS void LANGUAGE plpgsql AS $$
	DECLARE
		id oid;
	BEGIN
		SELECT object_id INTO id FROM attachment WHERE slot = chosen FOR UPDATE;
		CASE floor(random() * 5)
			WHEN 0 THEN PERFORM lo_unlink(id); id := lo_from_bytea(0, generate_content());
			WHEN 1 THEN PERFORM lo_unlink(id); PERFORM lo_create(id);
			WHEN 2 THEN PERFORM lo_truncate(lo_open(id, 131072), (random() * 9000)::integer);
			ELSE PERFORM lo_put(id, (random() * 9000)::integer, generate_content());
		END CASE;
		BEGIN
			PERFORM lo_put(id, 0, generate_content()), 1 / floor(random() * 2);
		EXCEPTION WHEN division_by_zero THEN
		END;
		UPDATE attachment SET object_id = id, digest = md5(lo_get(id)) WHERE slot = chosen;
	END $$;
	SET ROLE scanner;
	INSERT INTO attachment SELECT n, lo_from_bytea(0, generate_content()) FROM generate_series(0, 199) AS n;
	UPDATE attachment SET digest = md5(lo_get(object_id));
	RESET ROLE;
`

const (
	beginAsScannerSQL   = "BEGIN; SET LOCAL ROLE scanner; "
	changeAttachmentSQL = "SELECT change_attachment((random() ^ 3 * 199)::integer); "
	// countWrongObjectsSQL fails if an object is absent. The objects without an attachment begin with "bare".
	countWrongObjectsSQL = `SELECT count(*) FROM attachment FULL JOIN pg_largeobject_metadata ON oid = object_id
		WHERE CASE WHEN slot IS NULL THEN lo_get(oid, 0, 4) <> 'bare' ELSE md5(lo_get(object_id)) <> digest END`
	countWrongBasketsSQL = "SELECT count(*) FROM basket FULL JOIN expected_basket USING (slot, content) WHERE basket IS NULL OR expected_basket IS NULL"
)

var (
	attachmentChanges = []string{
		beginAsScannerSQL + changeAttachmentSQL + "COMMIT", beginAsScannerSQL + changeAttachmentSQL + "ROLLBACK",
		beginAsScannerSQL + changeAttachmentSQL + randomSleepSQL + "; COMMIT",
	}
	basketChanges = []string{
		`WITH written AS (INSERT INTO basket VALUES (random() * 300, generate_content())
			ON CONFLICT (slot) DO UPDATE SET content = excluded.content RETURNING *)
		INSERT INTO expected_basket TABLE written ON CONFLICT (slot) DO UPDATE SET content = excluded.content`,
		`WITH deleted AS (DELETE FROM basket WHERE random() < 0.003 RETURNING slot)
			DELETE FROM expected_basket WHERE slot IN (TABLE deleted)`,
	}
)

// objectLedger has what the clients of a run of large objects have seen.
type objectLedger struct {
	// bareContents are those of the acknowledged objects that no row refers to.
	bareContents []string
	checkedAt    time.Time
}

// generateObjectsSchedule writes large objects and an unlogged table across cutovers with faults in the pause, and other faults.
func generateObjectsSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 28))
	plan.setupSQL, plan.changesSchema, plan.settings = createObjectsSQL, false, nil
	plan.checkState, plan.steps = (*run).checkObjects, []step{{activity: activityObjectWrites, waitsForMatch: true}}
	for round := range objectRoundCount {
		interruption := generateInterruption(random, devcluster.SourceSite, round == 1)
		plan.steps = append(plan.steps,
			step{activity: activityObjectWrites, faults: []fault{interruption}, waitsForMatch: true},
			step{activity: activityObjectWrites, action: actionRequiredCutover, waitsForMatch: true})
		for _, stage := range []string{stageFenced, stageSwitched} {
			plan.steps = append(plan.steps, step{
				activity: activityObjectWrites, faults: []fault{generateCutoverInterruption(random)}, action: actionCutover,
				cutoverStage: stage, waitsForMatch: true,
			})
		}
	}
	return plan
}

func (a *activityClients) startObjectWrites() {
	directRoute := a.getDirectRoute(a.primarySite, history.NoEpoch)
	for _, dsn := range []string{a.shard.Gateway, a.shard.Gateway, directRoute.dsn} {
		a.repeatAction(30*time.Millisecond, func(c *client, ctx context.Context) {
			c.runTransaction(ctx, dsn, chooseItem(c.random, attachmentChanges...))
		})
		a.repeatAction(100*time.Millisecond, func(c *client, ctx context.Context) {
			content := fmt.Sprint("bare-", c.random.Uint64())
			if c.runTransaction(ctx, dsn, beginAsScannerSQL+"SELECT lo_from_bytea(0, '"+content+"'), pg_sleep(random() / 20); COMMIT") {
				a.run.updateHistory(func(*history.History) { a.run.objects.bareContents = append(a.run.objects.bareContents, content) })
			}
		})
	}
	a.repeatStatements(15*time.Millisecond, a.shard.Gateway, basketChanges...)
}

// runTransaction reports whether the statements have succeeded.
func (c *client) runTransaction(ctx context.Context, dsn, statements string) bool {
	connection := c.getConnection(ctx, dsn)
	if connection == nil {
		return false
	}
	_, err := connection.Exec(ctx, statements, pgx.QueryExecModeSimpleProtocol)
	if connection.PgConn().TxStatus() != 'I' {
		_, _ = connection.Exec(ctx, "ROLLBACK") // getConnection replaces a connection that this closes.
	}
	return err == nil
}

// checkObjects requires that the primary has every acknowledged write, and that the replicas reach the same content.
func (r *run) checkObjects(ctx context.Context) error {
	r.pollStatus(ctx)
	shard := r.endpoints.Shards[0]
	primaryDSN := shard.Copies[r.getPrimarySite()].DSN
	var wrongCount int
	if err := queryRow(ctx, primaryDSN, countWrongObjectsSQL, &wrongCount); err != nil || wrongCount > 0 {
		r.recordLoss("%d large objects of the primary contradict table attachment (error %v)", wrongCount, err)
	}
	stored, err := readNotes(ctx, primaryDSN, "SELECT encode(lo_get(oid, 0, 30), 'escape') FROM pg_largeobject_metadata")
	if index := slices.IndexFunc(r.objects.bareContents, func(content string) bool { return !stored[content] }); err == nil && index >= 0 {
		r.recordLoss("the primary lacks the acknowledged large object %q", r.objects.bareContents[index])
	}
	r.coverage["large objects without a row"] = len(r.objects.bareContents)
	hasCrashed, disconnectedNodes := r.classifyRecentFaults()
	r.objects.checkedAt = time.Now()
	return errors.Join(err, r.checkBaskets(ctx, primaryDSN, hasCrashed), r.waitForEqualObjects(ctx, primaryDSN),
		r.removeReplacedObjects(ctx, disconnectedNodes))
}

// removeReplacedObjects follows the remedy in `status`. Only the copies of disconnectedNodes may save an object.
func (r *run) removeReplacedObjects(ctx context.Context, disconnectedNodes []string) (err error) {
	const deleteSQL = "WITH deleted AS (DELETE FROM lagproof.replaced_large_object RETURNING 1) SELECT count(*) FROM deleted"
	for site, endpoints := range r.endpoints.Shards[0].Copies {
		var count int
		err = errors.Join(err, queryRow(ctx, endpoints.DSN, deleteSQL, &count))
		if r.coverage["large objects that a replica saved"] += count; count > 0 && !slices.Contains(disconnectedNodes, endpoints.Node) {
			r.losses = append(r.losses, checker.Violation{
				Promise:     checker.PromiseRecovery,
				Description: fmt.Sprintf("%s has saved %d large objects although its agent lost no connection during a cutover", site, count),
			})
		}
	}
	return err
}

// classifyRecentFaults reports whether a server has crashed since the last checkObjects, and which agents have lost their
// connections during a cutover since then.
func (r *run) classifyRecentFaults() (hasCrashed bool, disconnectedNodes []string) {
	r.updateHistory(func(h *history.History) {
		for _, fault := range h.Faults {
			if fault.Shard == "" || !fault.RecoveredAt.After(r.objects.checkedAt) {
				continue
			}
			hasCrashed = hasCrashed || crashPattern.MatchString(fault.Description)
			match := disconnectionPattern.FindStringSubmatch(fault.Description)
			if match != nil && slices.ContainsFunc(h.Cutovers, func(cutover history.Cutover) bool {
				return cutover.StartedAt.After(r.objects.checkedAt) && cutover.StartedAt.Before(fault.RecoveredAt)
			}) {
				disconnectedNodes = append(disconnectedNodes, match[1])
			}
		}
	})
	return hasCrashed, disconnectedNodes
}

// checkBaskets allows for PostgreSQL emptying an unlogged table when its server crashes or fails over.
func (r *run) checkBaskets(ctx context.Context, primaryDSN string, hasCrashed bool) error {
	if hasCrashed {
		return executeSQL(ctx, primaryDSN, "DELETE FROM expected_basket; INSERT INTO expected_basket TABLE basket")
	}
	var wrongCount int
	err := queryRow(ctx, primaryDSN, countWrongBasketsSQL, &wrongCount)
	if r.coverage["comparisons of an unlogged table"]++; wrongCount > 0 {
		r.recordLoss("%d rows of the primary's unlogged table differ from the acknowledged ones, although no server has crashed", wrongCount)
	}
	return err
}

func (r *run) waitForEqualObjects(ctx context.Context, primaryDSN string) error {
	const basketDigestSQL = "SELECT md5(coalesce(string_agg(basket::text, '' ORDER BY slot), '')) FROM basket"
	compare := func(dsn string) error {
		var expected, actual string
		err := errors.Join(queryRow(ctx, primaryDSN, basketDigestSQL, &expected), queryRow(ctx, dsn, basketDigestSQL, &actual))
		if actual != expected {
			err = errors.Join(err, errors.New("table basket differs"))
		}
		return errors.Join(err, oracle.CompareLargeObjects(ctx, primaryDSN, dsn))
	}
	deadline := time.Now().Add(r.schedule.recoveryTimeout)
	for site, endpoints := range r.endpoints.Shards[0].Copies {
		for err := compare(endpoints.DSN); err != nil; err = compare(endpoints.DSN) {
			if time.Now().After(deadline) || host.Sleep(ctx, readInterval) != nil {
				return fmt.Errorf("%s has not followed the primary within %s: %w", site, r.schedule.recoveryTimeout, err)
			}
		}
	}
	return nil
}
