package main

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/chaos/history"
)

//go:embed write_style.sql
var createStyleRoutinesSQL string

// In the statements of a writeStyle, # stands for the request identifier and @ for the scan's status.
const (
	insertScanPrefix = "INSERT INTO scan_event (request_id, shipment_id, terminal_id, status) "
	insertScanSQL    = insertScanPrefix + "VALUES (#, 1, 0, @)"
	copyScanSQL      = "COPY scan_event (request_id, shipment_id, terminal_id, status) FROM STDIN"
)

// writeStyle is one way in which a client commits one scan.
type writeStyle struct {
	name       string
	statements []string
	// isSequential excludes the protocols that send a statement before the previous one has ended.
	isSequential bool
	// isDuplicate marks a request that another client also sends. Its own failure then proves nothing, and a unique
	// violation acknowledges it.
	isDuplicate bool
}

func newStyle(name string, statements ...string) writeStyle {
	return writeStyle{name: name, statements: statements}
}

func newSequentialStyle(name string, statements ...string) writeStyle {
	return writeStyle{name: name, statements: statements, isSequential: true}
}

// classifyOutcome takes only the fence's error for a refusal, because any other can follow the commit.
func (s writeStyle) classifyOutcome(err error) workload.Outcome {
	serverError := &pgconn.PgError{}
	errors.As(err, &serverError)
	switch {
	case err == nil, s.isDuplicate && serverError.Code == pgerrcode.UniqueViolation:
		return workload.OutcomeAcknowledged
	case !s.isDuplicate && serverError.Code == pgerrcode.ReadOnlySQLTransaction:
		return workload.ClassifyOutcome(serverError)
	default:
		return workload.OutcomeUnknown
	}
}

// writeRoute is the path and the stamp of a client.
type writeRoute struct {
	node, dsn string
	// epoch is as in history.Write.
	epoch int64
}

func (a *activityClients) getGatewayRoute(site string) writeRoute {
	return writeRoute{node: getGatewayName(site), dsn: a.shard.Copies[site].Gateway}
}

func (a *activityClients) getDirectRoute(site string, epoch int64) writeRoute {
	route := writeRoute{node: a.shard.Copies[site].Node, dsn: a.shard.Copies[site].DSN, epoch: epoch}
	if epoch != history.NoEpoch {
		route.dsn += fmt.Sprint("&lagproof.epoch=", epoch)
	}
	return route
}

func (r writeRoute) getScanStatus() string {
	if r.epoch == history.NoEpoch {
		return history.UnstampedStatus
	}
	return "styled"
}

// styledRequest sends the statements of one writeStyle.
type styledRequest struct {
	connection *pgx.Conn
	requestID  int64
	scanStatus string
	// hasCommitTag is set once a COMMIT has succeeded, which acknowledges the write whatever follows.
	hasCommitTag bool
}

// protocol is a way to send statements.
type protocol struct {
	name string
	send func(*styledRequest, context.Context, []string) error
}

var (
	sequentialProtocols = []protocol{
		{"simple queries", (*styledRequest).sendSimpleQueries},
		{"prepared statements", (*styledRequest).sendPreparedStatements},
	}
	allProtocols = append([]protocol{
		{"one query string", func(r *styledRequest, ctx context.Context, statements []string) error {
			return r.sendSimpleQueries(ctx, []string{strings.Join(statements, "; ")})
		}},
		{"a pipeline with Flush", func(r *styledRequest, ctx context.Context, statements []string) error {
			return r.sendPipeline(ctx, statements, (*pgconn.Pipeline).SendFlushRequest)
		}},
		{"a pipeline with Sync", func(r *styledRequest, ctx context.Context, statements []string) error {
			return r.sendPipeline(ctx, statements, (*pgconn.Pipeline).SendPipelineSync)
		}},
	}, sequentialProtocols...)
)

func (r *styledRequest) formatSQL(statement, requestID string) string {
	return strings.NewReplacer("#", requestID, "@", "'"+r.scanStatus+"'").Replace(statement)
}

func (r *styledRequest) recordResult(tag pgconn.CommandTag, err error) error {
	r.hasCommitTag = r.hasCommitTag || (err == nil && tag.String() == "COMMIT")
	return err
}

func (r *styledRequest) sendSimpleQueries(ctx context.Context, statements []string) error {
	for _, statement := range statements {
		if statement == copyScanSQL {
			row := strings.NewReader(fmt.Sprintf("%d\t1\t0\t%s\n", r.requestID, r.scanStatus))
			if _, err := r.connection.PgConn().CopyFrom(ctx, row, statement); err != nil {
				return err
			}
			continue
		}
		results := r.connection.PgConn().Exec(ctx, r.formatSQL(statement, fmt.Sprint(r.requestID)))
		for results.NextResult() {
			_ = r.recordResult(results.ResultReader().Close()) // results.Close returns the error.
		}
		if err := results.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (r *styledRequest) sendPreparedStatements(ctx context.Context, statements []string) (err error) {
	for index := 0; err == nil && index < len(statements); index++ {
		// A DO block and a global transaction identifier take no parameter.
		if statement := statements[index]; strings.Contains(statement, "#,") && !strings.HasPrefix(statement, "DO") {
			err = r.recordResult(r.connection.Exec(ctx, r.formatSQL(statement, "$1::bigint"), r.requestID))
		} else {
			err = r.sendSimpleQueries(ctx, statements[index:index+1])
		}
	}
	return err
}

func (r *styledRequest) sendPipeline(
	ctx context.Context, statements []string, endStatement func(*pgconn.Pipeline),
) error {
	pipeline := r.connection.PgConn().StartPipeline(ctx)
	for _, statement := range statements {
		pipeline.SendQueryParams(r.formatSQL(statement, fmt.Sprint(r.requestID)), nil, nil, nil, nil)
		endStatement(pipeline)
	}
	// The statements after the next Sync run in spite of an error, so the last error decides.
	lastErr := pipeline.Sync()
	for !r.connection.IsClosed() {
		result, err := pipeline.GetResults()
		if reader, isReader := result.(*pgconn.ResultReader); isReader {
			err = r.recordResult(reader.Close())
		}
		if result == nil && err == nil {
			break
		}
		lastErr = cmp.Or(err, lastErr)
	}
	return cmp.Or(pipeline.Close(), lastErr)
}

// sendStyledWrite sends requestID in style, with a random protocol. It returns false if it could not connect.
func (c *client) sendStyledWrite(
	ctx context.Context, route writeRoute, style writeStyle, requestID int64,
) (history.Write, bool) {
	connection := c.getConnection(ctx, route.dsn)
	if connection == nil {
		return history.Write{}, false
	}
	chosen := chooseItem(c.random, allProtocols...)
	if style.isSequential {
		chosen = chooseItem(c.random, sequentialProtocols...)
	}
	write := history.Write{
		Route: route.node, ScanCount: 1, Epoch: route.epoch, Style: style.name + " in " + chosen.name,
	}
	write.RequestID, write.SentAt = requestID, time.Now()
	request := styledRequest{connection: connection, requestID: requestID, scanStatus: route.getScanStatus()}
	err := chosen.send(&request, ctx, style.statements)
	write.FinishedAt, write.Outcome = time.Now(), style.classifyOutcome(err)
	if request.hasCommitTag {
		write.Outcome = workload.OutcomeAcknowledged
	}
	if err != nil {
		write.Error = err.Error()
	}
	if connection.PgConn().TxStatus() != 'I' {
		_, _ = connection.Exec(ctx, "ROLLBACK") // getConnection replaces a connection that this closes.
	}
	return write, true
}

func (a *activityClients) recordWrite(write history.Write, wasSent bool) {
	if wasSent {
		write.Shard = a.shard.Name
		a.run.updateHistory(func(h *history.History) { h.Writes = append(h.Writes, write) })
	}
}

// repeatWrites starts a client that sends each new request in a random one of styles.
func (a *activityClients) repeatWrites(meanInterval time.Duration, route writeRoute, styles ...writeStyle) {
	a.repeatAction(meanInterval, func(c *client, ctx context.Context) {
		a.recordWrite(c.sendStyledWrite(ctx, route, chooseItem(c.random, styles...), a.run.lastStampedRequestID.Add(-1)))
	})
}
