package backfill

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
)

// SkipGap moves a copy that reports no position past the changes that the log cannot supply. Its rows stay
// for a resync to correct, and its schema becomes exactly that of the position at which it resumes.
func (c *Copier) SkipGap(ctx context.Context, conn *pgx.Conn, state control.State, gap *changelog.ResyncError) error {
	resume := barrier{Generation: gap.Generation, Position: gap.Position}
	// The replayed statements may lie beyond the resume position, as may those that an interrupted call
	// replayed. The position then advances to a later barrier, until the history has stopped growing.
	previousCount := 0
	if row, err := control.ReadPosition(ctx, conn); err != nil {
		return err
	} else if row.Generation == 0 {
		// The rows of an adopted copy can be newer than the start of the log, so it always takes a barrier.
		previousCount = -1
	}
	for {
		if err := schema.ReplayMissedDDL(ctx, c.env); err != nil {
			return err
		}
		history, err := ddl.LoadHistory(ctx, conn)
		if err != nil {
			return err
		}
		if len(history) == previousCount {
			break
		}
		previousCount = len(history)
		if resume, err = barrierEndpoint.Call(ctx, c.env.Client, findDonor(c.env), rpc.Empty{}); err != nil {
			return err
		}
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
