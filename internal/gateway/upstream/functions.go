package upstream

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

const (
	// Languages 12 and 13 are internal and C.
	userFunctionsSQL = ` FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN (12, 13)
		AND pronamespace IS DISTINCT FROM to_regnamespace('lagproof')`
	functionsVersionSQL = "SELECT concat(count(*), ':', sum(xmin::text::bigint))" + userFunctionsSQL
	functionsSQL        = `SELECT proname, concat(prosrc, ' ', pg_get_function_sqlbody(oid), ' SET ',
		array_to_string(proconfig, '; SET '))` + userFunctionsSQL
)

// FunctionEffects is the session state that the database's functions can create. It is immutable.
type FunctionEffects struct {
	version           string
	TakesSessionLocks bool
	// SettingNames lists the custom settings that they assign.
	SettingNames []string
	// Flags holds sqlscan.Body.Flags by name, if a function or one that it calls has any.
	Flags map[string]sqlscan.Flags
}

// ReadFunctionEffects returns the effects as of a time after notBefore. After a failure it returns the last known ones,
// or nil, and tries again only for a later notBefore.
func (c *Copy) ReadFunctionEffects(ctx context.Context, notBefore time.Time) (effects *FunctionEffects, err error) {
	effects, _ = c.functionEffects.getSince(notBefore, func(previous *FunctionEffects) (*FunctionEffects, error) {
		next := &FunctionEffects{Flags: map[string]sqlscan.Flags{}}
		err = c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return connection.QueryRow(ctx, functionsVersionSQL).Scan(&next.version)
		})
		if err != nil || previous != nil && previous.version == next.version {
			return previous, nil
		}
		if err = c.runOnNewConnection(ctx, next.readFunctions); err != nil {
			return previous, nil
		}
		return next, nil
	})
	return effects, err
}

func (e *FunctionEffects) readFunctions(ctx context.Context, connection *pgx.Conn) error {
	// Decompiling a body locks its tables, and logins wait for this read.
	if _, err := connection.Exec(ctx, "SET lock_timeout = '500ms'"); err != nil {
		return err
	}
	var name, text string
	callers := map[string][]string{}
	rows, _ := connection.Query(ctx, functionsSQL)
	_, err := pgx.ForEachRow(rows, []any{&name, &text}, func() error {
		body := sqlscan.ScanBody([]byte(text))
		e.TakesSessionLocks = e.TakesSessionLocks || body.TakesSessionLock
		e.SettingNames = append(e.SettingNames, body.SettingNames...)
		if body.Flags != 0 {
			e.Flags[name] |= body.Flags
		}
		for callee := range sqlscan.ListCalls([]byte(text), false) {
			callers[callee] = append(callers[callee], name)
		}
		return nil
	})
	slices.Sort(e.SettingNames)
	e.SettingNames = slices.DeleteFunc(slices.Compact(e.SettingNames), func(name string) bool {
		return strings.HasPrefix(name, "lagproof.")
	})
	for pending := slices.Collect(maps.Keys(e.Flags)); len(pending) > 0; pending = pending[1:] {
		for _, caller := range callers[pending[0]] {
			if flags := e.Flags[caller] | e.Flags[pending[0]]; flags != e.Flags[caller] {
				e.Flags[caller], pending = flags, append(pending, caller)
			}
		}
	}
	return err
}
