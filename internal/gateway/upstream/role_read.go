package upstream

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/coalesce"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// roleRead answers concurrent logins together. With round trips for each, they would delay the monitor connection's
// check of the fence, and so every open session.
type roleRead[T any] struct {
	group coalesce.Group[string, map[string]T]
}

// readForRole returns the value of roleName from a call of read that starts after this one.
func (r *roleRead[T]) readForRole(
	ctx context.Context, roleName string, read func(ctx context.Context, roleNames []string) (map[string]T, error),
) (T, error) {
	values, err := r.group.Run(ctx, roleName, func(ctx context.Context, roleNames []string) (map[string]T, error) {
		slices.Sort(roleNames)
		return read(ctx, slices.Compact(roleNames))
	})
	if pgerrcode.IsDataException(postgres.GetSQLState(err)) {
		// One name is invalid in the database's encoding.
		values, err = read(ctx, []string{roleName})
	}
	return values[roleName], err
}
