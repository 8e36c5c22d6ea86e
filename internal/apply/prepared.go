package apply

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/tablesql"
)

const (
	// maxPreparedStatements bounds the plans of one session. Each takes up to 100 KB, and the backend visits all of
	// them whenever any table is vacuumed or analyzed. Further statements are planned for each use.
	maxPreparedStatements = 2000
	// maxMissCount is the number of such uses after which a session drops its plans, which may be of idle tables.
	maxMissCount = 50 * maxPreparedStatements
)

// Compared with statement.singleRowSQL, statement.sql takes about half the time for each row, but more to start, and
// four times as long to plan. These are the row counts from which it is faster; see journal/measurements/many-tables.md.
const (
	minPreparedSetRowCount   = 5
	minUnpreparedSetRowCount = 48
)

// A window is a sequence of requests that is sent while the server executes the previous one. It ends at either limit.
const (
	maxWindowRowCount  = 512
	maxWindowByteCount = 256 << 10
)

// preparedCount makes the names of prepared statements unique, also among the sessions that share a connection.
var preparedCount atomic.Uint64

// request is a statement that has been sent.
type request struct {
	*statement
	// preparedSQL is empty unless the request starts by preparing it under name.
	preparedSQL, name string
	// singleRowCount is the number of executions of singleRowSQL, or 0 for one execution of sql.
	singleRowCount int
}

// requestPipeline executes statements without waiting for their results.
type requestPipeline struct {
	session  *session
	pipeline *pgconn.Pipeline
	// pendingNames has the statements that are not in session.preparedNames until the server has prepared them.
	pendingNames map[string]string
	counts       *RowCounts
}

// deallocateStatements frees the statements of a session whose connection lives on.
func (s *session) deallocateStatements(ctx context.Context) {
	for _, name := range s.preparedNames {
		_ = s.conn.PgConn().Deallocate(ctx, name)
	}
}

func (s *session) executePrepared(ctx context.Context, statements []*statement, counts *RowCounts) error {
	if len(statements) == 0 {
		return nil
	}
	if s.missCount > maxMissCount {
		clear(s.preparedNames)
		clear(s.singleRowCounts)
		s.missCount = 0
		if err := s.conn.DeallocateAll(ctx); err != nil {
			return err
		}
	}
	p := requestPipeline{s, s.conn.PgConn().StartPipeline(ctx), map[string]string{}, counts}
	for sent := []request(nil); len(statements) > 0 || len(sent) > 0; {
		window, err := p.sendWindow(statements)
		if err != nil {
			return errors.Join(err, p.pipeline.Close())
		}
		statements = statements[len(window):]
		for _, next := range sent {
			if err := p.receiveResults(next); err != nil {
				// The server skips the remaining requests.
				if len(statements) > 0 {
					_ = p.pipeline.Sync()
				}
				_ = p.pipeline.Close()
				return &statementError{next.statement, err}
			}
		}
		sent = window
	}
	return p.pipeline.Close()
}

// sendWindow sends a prefix of statements. The last window synchronizes the pipeline.
func (p *requestPipeline) sendWindow(statements []*statement) (window []request, err error) {
	if len(statements) == 0 {
		return nil, nil
	}
	rowCount, byteCount := 0, 0
	for _, next := range statements {
		if rowCount >= maxWindowRowCount || byteCount >= maxWindowByteCount {
			p.pipeline.SendFlushRequest()
			return window, p.pipeline.Flush()
		}
		sent := p.sendStatement(next)
		window, rowCount = append(window, sent), rowCount+max(1, sent.singleRowCount)
		byteCount += next.getInputSize()
	}
	return window, p.pipeline.Sync()
}

func (p *requestPipeline) findName(sql string) string {
	return cmp.Or(p.session.preparedNames[sql], p.pendingNames[sql])
}

func (p *requestPipeline) canKeepPlan() bool {
	return len(p.session.preparedNames)+len(p.pendingNames) < maxPreparedStatements
}

// prefersSingleRows is false once the rows that would have been faster in next.sql have cost as much as its plan.
func (p *requestPipeline) prefersSingleRows(next *statement) bool {
	rowCount := tablesql.CountRows(next.parameters)
	switch {
	case rowCount < minPreparedSetRowCount:
		return true
	case p.findName(next.sql) != "":
		return false
	case p.canKeepPlan():
		p.session.singleRowCounts[next.sql] += rowCount
		rowCount = p.session.singleRowCounts[next.sql]
	}
	return rowCount < minUnpreparedSetRowCount
}

func (p *requestPipeline) sendStatement(next *statement) request {
	sent, sql := request{statement: next}, next.sql
	if next.singleRowSQL != "" && p.prefersSingleRows(next) {
		sent.singleRowCount, sql = tablesql.CountRows(next.parameters), next.singleRowSQL
	}
	sent.name = p.findName(sql)
	if sent.name == "" {
		if p.canKeepPlan() {
			sent.name = "apply_" + strconv.FormatUint(preparedCount.Add(1), 10)
			p.pendingNames[sql] = sent.name
		} else {
			p.session.missCount++
		}
		sent.preparedSQL = sql
		p.pipeline.SendPrepare(sent.name, sql, nil)
	}
	if sent.singleRowCount == 0 {
		p.pipeline.SendQueryPrepared(sent.name, next.parameters, tablesql.BinaryFormat, tablesql.BinaryFormat)
		return sent
	}
	for values := range tablesql.SplitRows(next.parameters) {
		p.pipeline.SendQueryPrepared(sent.name, values, nil, tablesql.BinaryFormat)
	}
	return sent
}

func (p *requestPipeline) receiveResults(sent request) error {
	if sent.preparedSQL != "" {
		if _, err := p.pipeline.GetResults(); err != nil {
			return err
		}
		if sent.name != "" {
			p.session.preparedNames[sent.preparedSQL] = sent.name
			delete(p.pendingNames, sent.preparedSQL)
		}
	}
	var affectedCount int64
	for rowIndex := range max(1, sent.singleRowCount) {
		response, err := p.pipeline.GetResults()
		if err != nil {
			return err
		}
		rows := response.(*pgconn.ResultReader)
		if sent.readResult != nil && rows.NextRow() {
			sent.readResult(rowIndex, rows.Values()[0])
		}
		tag, err := rows.Close()
		if err != nil {
			return err
		}
		affectedCount += tag.RowsAffected()
	}
	p.counts.Add(p.session.countRows(sent.statement, affectedCount))
	return nil
}
