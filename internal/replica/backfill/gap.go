package backfill

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

// SkipGap moves a copy that reports no position past the changes that the log cannot supply. Its rows stay
// for a resync to correct, and its schema becomes exactly that of the position at which it resumes.
func (c *Copier) SkipGap(ctx context.Context, conn *pgx.Conn, state control.State, gap *changelog.ResyncError) error {
	resume, history, err := c.chooseResumePoint(ctx, conn, gap)
	if err != nil {
		return err
	}
	if err := reconcile.ReplayHistory(ctx, c.env, history); err != nil {
		return err
	}
	c.env.Logger.Warn("the copy skips a gap in the log and needs a resync",
		"resume_position", resume.Position, "reason", gap.Reason)
	if state == control.StateCopying {
		if _, err := conn.Exec(ctx, "UPDATE lagproof.copy_state SET has_gap = true"); err != nil {
			return fmt.Errorf("write lagproof.copy_state: %w", err)
		}
	}
	return apply.SkipToPosition(ctx, conn, state, resume.Generation, resume.Position)
}

// chooseResumePoint returns the position at which the copy resumes, and the primary's statements that precede it.
func (c *Copier) chooseResumePoint(
	ctx context.Context, conn *pgx.Conn, gap *changelog.ResyncError,
) (resume barrier, history [][]byte, err error) {
	row, err := control.ReadPosition(ctx, conn)
	if err != nil {
		return resume, nil, err
	}
	// The rows of an adopted copy, whose generation is 0, can be newer than the start of the log.
	if history, err = reconcile.FetchHistory(ctx, c.env); err != nil || len(history) == 0 && row.Generation != 0 {
		return barrier{Generation: gap.Generation, Position: gap.Position}, nil, err
	}
	// A new barrier also follows every statement that an interrupted call has replayed.
	if resume, err = barrierEndpoint.Call(ctx, c.env.Client, findDonor(c.env), barrierRequest{}); err != nil {
		return resume, nil, err
	}
	if history, err = reconcile.FetchHistory(ctx, c.env); err != nil {
		return resume, nil, err
	}
	laterTokens, err := c.collectDDLTokens(ctx, resume)
	if err != nil {
		return resume, nil, err
	}
	history, err = ddl.RemoveStatements(history, laterTokens)
	return resume, history, err
}

// collectDDLTokens returns the tokens of the statements that the primary has committed since start.
func (c *Copier) collectDDLTokens(ctx context.Context, start barrier) (map[string]bool, error) {
	end, err := barrierEndpoint.Call(ctx, c.env.Client, findDonor(c.env), barrierRequest{})
	if err != nil {
		return nil, err
	}
	tokens := map[string]bool{}
	err = c.logClient.Follow(ctx, start.Position, start.Generation, func(fragments []*change.Transaction) error {
		for _, fragment := range fragments {
			for _, next := range fragment.Changes {
				if next.Marker != nil && next.Marker.Kind == change.MarkerDDL {
					tokens[next.Marker.Token] = true
				}
			}
			if fragment.EndPosition() >= end.Position {
				return errEndReached
			}
		}
		return nil
	})
	if !errors.Is(err, errEndReached) {
		return nil, fmt.Errorf("read the log from position %d to %d: %w", start.Position, end.Position, err)
	}
	return tokens, nil
}
