// Package coalesce lets concurrent callers share one query, without giving any of them a result that predates its call.
package coalesce

import (
	"context"
	"sync"
)

// Group runs one query at a time, for all requests that arrived before it started. Its zero value is ready for use.
type Group[Request, Result any] struct {
	mutex     sync.Mutex
	isRunning bool
	// pending has not started, or is nil.
	pending *batch[Request, Result]
}

// batch is immutable once done is closed.
type batch[Request, Result any] struct {
	requests []Request
	// run is the query of the first request.
	run    func([]Request) (Result, error)
	done   chan struct{}
	result Result
	err    error
}

// Run returns the result of a call of query that starts after this one, and whose requests include request. That may be
// another caller's query. The end of ctx ends only this caller's wait.
func (g *Group[Request, Result]) Run(
	ctx context.Context, request Request, query func(ctx context.Context, requests []Request) (Result, error),
) (result Result, err error) {
	g.mutex.Lock()
	if g.pending == nil {
		g.pending = &batch[Request, Result]{done: make(chan struct{}), run: func(requests []Request) (Result, error) {
			return query(context.WithoutCancel(ctx), requests)
		}}
	}
	if !g.isRunning {
		g.isRunning = true
		go g.runBatches()
	}
	joined := g.pending
	joined.requests = append(joined.requests, request)
	g.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.result, joined.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (g *Group[Request, Result]) runBatches() {
	for {
		g.mutex.Lock()
		started := g.pending
		g.pending, g.isRunning = nil, started != nil
		g.mutex.Unlock()
		if started == nil {
			return
		}
		started.result, started.err = started.run(started.requests)
		close(started.done)
	}
}

// Query is a Group whose requests have no parameter.
type Query[Result any] struct{ group Group[struct{}, Result] }

// Run is Group.Run.
func (q *Query[Result]) Run(ctx context.Context, query func(context.Context) (Result, error)) (Result, error) {
	return q.group.Run(ctx, struct{}{}, func(ctx context.Context, _ []struct{}) (Result, error) { return query(ctx) })
}
