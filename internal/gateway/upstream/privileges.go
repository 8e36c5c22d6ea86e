package upstream

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// CheckSetConfigPrivilege fails if one of roleNames cannot call set_config, without which no session's settings can be
// read or restored.
func (c *Copy) CheckSetConfigPrivilege(ctx context.Context, roleNames []string) error {
	var refusedName *string
	err := c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, `
			SELECT min(quote_ident(rolname)) FROM pg_roles
			WHERE rolname = ANY ($1::text[]::name[]) AND NOT has_function_privilege(oid, 'set_config(text, text, bool)', 'EXECUTE')`,
			roleNames).Scan(&refusedName)
	})
	if err == nil && refusedName != nil {
		return fmt.Errorf("the sessions of role %[1]s cannot move; run GRANT EXECUTE ON FUNCTION set_config TO %[1]s", *refusedName)
	}
	return err
}
