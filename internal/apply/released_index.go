package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
)

// IndexDropper drops a unique index in the open transaction of conn if the primary has stopped enforcing it.
type IndexDropper func(ctx context.Context, conn *pgx.Conn, index change.TableName) (isDropped bool, err error)

// indexArbiter decides whether a duplicate in a unique index means that the copy has diverged. The zero value says that
// each one does.
type indexArbiter struct {
	dropReleased IndexDropper
	// enforced holds the answers until the next commit. Each covers every change that the log had delivered before it.
	enforced map[change.TableName]bool
}

func (p *Pipeline) newIndexArbiter(writer *session) indexArbiter {
	if p.options.DropReleasedIndex == nil {
		return indexArbiter{}
	}
	return indexArbiter{
		enforced: map[change.TableName]bool{},
		dropReleased: func(ctx context.Context, conn *pgx.Conn, index change.TableName) (bool, error) {
			defer p.startEndingBlockers(writer)()
			return p.options.DropReleasedIndex(ctx, conn, index)
		},
	}
}

func (a *indexArbiter) dropIfReleased(ctx context.Context, conn *pgx.Conn, index change.TableName) (bool, error) {
	if a.dropReleased == nil || index.Table == "" || a.enforced[index] {
		return false, nil
	}
	isDropped, err := a.dropReleased(ctx, conn, index)
	a.enforced[index] = err == nil && !isDropped
	return isDropped, err
}
