package upstream

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/pg/dialect"
)

const (
	// Languages 12 and 13 are internal and C.
	userFunctionsSQL = ` FROM pg_proc WHERE oid >= 16384 AND prolang NOT IN (12, 13)
		AND pronamespace IS DISTINCT FROM to_regnamespace('lagproof')`
	functionsVersionSQL = `SELECT concat(count(*), ':', sum(xmin::text::bigint),
		(SELECT (count(*), sum(xmin::text::bigint)) FROM pg_rewrite WHERE oid >= 16384),
		(SELECT (count(*), sum(xmin::text::bigint)) FROM pg_policy), (SELECT count(*) FROM pg_proc AS defined WHERE defined.oid >= 16384),
		(SELECT (count(*), sum(objid::bigint)) FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid >= 16384))` +
		userFunctionsSQL
	// functionsSQL returns the name, the body, the arguments, whether any has a mode other than IN, and whether the caller's search_path
	// applies to PL/pgSQL declarations. CONFIG keeps a SET clause, which ends with the call, from beginning a statement.
	functionsSQL = `SELECT proname, concat(prosrc, ' ', pg_get_function_sqlbody(oid), ' CONFIG SET ',
			array_to_string(proconfig, '; CONFIG SET ')),
		proargnames, proargmodes IS NOT NULL,
		prolang IN (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
			AND NOT EXISTS (SELECT FROM unnest(proconfig) AS item WHERE item LIKE 'search_path=%' AND item NOT LIKE '%$user%')` +
		userFunctionsSQL
	// viewsSQL returns the views that call setseed (1599) or set_config (2078), on which PostgreSQL records no dependency.
	viewsSQL = `SELECT relname, pg_get_viewdef(ev_class) FROM pg_rewrite JOIN pg_class ON pg_class.oid = ev_class
		WHERE pg_rewrite.oid >= 16384 AND relkind = 'v' AND ev_type = '1' AND ev_action::text ~ ':funcid (1599|2078) '`
	// relationLocksSQL is true if a view, rule or policy takes a session advisory lock.
	relationLocksSQL = `SELECT EXISTS (
		SELECT FROM (SELECT ev_action::text FROM pg_rewrite WHERE oid >= 16384
			UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy) AS object (tree)
		WHERE tree ~ (SELECT concat(':funcid (', string_agg(oid::text, '|'), ') ') FROM pg_proc WHERE proname ~ '^pg_(try_)?advisory_lock'))`
	// dependenciesSQL returns each relation with the functions and views that its use can run, and whether only a write does.
	dependenciesSQL = `
		SELECT DISTINCT relation.relname, is_write, proname IS NOT NULL, coalesce(proname, used.relname)
		FROM (
			SELECT tableoid, oid, ev_class, ev_type <> '1' FROM pg_rewrite WHERE oid >= 16384
			UNION ALL SELECT tableoid, oid, polrelid, polcmd NOT IN ('r', '*') FROM pg_policy
			UNION ALL SELECT tableoid, oid, tgrelid, true FROM pg_trigger WHERE NOT tgisinternal
			UNION ALL SELECT tableoid, oid, adrelid, true FROM pg_attrdef
			UNION ALL SELECT tableoid, oid, conrelid, true FROM pg_constraint WHERE contype = 'c'
		) AS object (classid, objid, relation_id, is_write)
		JOIN pg_depend USING (classid, objid)
		JOIN pg_class AS relation ON relation.oid = relation_id AND relation.relkind <> 'm'
		LEFT JOIN pg_proc ON refclassid = 'pg_proc'::regclass AND pg_proc.oid = refobjid
			AND pronamespace IS DISTINCT FROM to_regnamespace('lagproof')
		LEFT JOIN pg_class AS used ON refclassid = 'pg_class'::regclass AND used.oid = refobjid AND used.oid <> relation_id
		WHERE coalesce(proname, used.relname) IS NOT NULL`
)

// FunctionEffects is the session state that the database's functions can create. It is immutable.
type FunctionEffects struct {
	version           string
	TakesSessionLocks bool
	// Deallocates is set if a function may deallocate prepared statements.
	Deallocates bool
	// ReadOnlyNames suits sqlscan.FindEffects.
	ReadOnlyNames map[string]bool
	// SettingNames lists the custom settings that they assign.
	SettingNames []string
	// Flags holds sqlscan.Body.Flags for each function or relation whose use can run a function that has any.
	Flags map[sqlscan.Reference]sqlscan.Flags
	// Forwardings holds sqlscan.Body.Forwardings by name.
	Forwardings map[string][]sqlscan.Forwarding
	// declarations holds a function without a search_path of its own for each type that one declares.
	declarations  map[sqlscan.DeclaredType]string
	DeclaredTypes DeclaredTypes
	// declaredTypesVersion is the result of declaredTypesVersionSQL for DeclaredTypes.
	declaredTypesVersion string
}

// ReadFunctionEffects returns the effects as of a time after notBefore. After a failure it returns the last known ones,
// or nil, and tries again only for a later notBefore. It reads DeclaredTypes only if isPooled.
func (c *Copy) ReadFunctionEffects(ctx context.Context, notBefore time.Time, isPooled bool) (effects *FunctionEffects, err error) {
	effects, _ = c.functionEffects.getSince(notBefore, func(previous *FunctionEffects) (*FunctionEffects, error) {
		next := &FunctionEffects{
			Flags: map[sqlscan.Reference]sqlscan.Flags{}, Forwardings: map[string][]sqlscan.Forwarding{},
			declarations: map[sqlscan.DeclaredType]string{},
		}
		err = c.RunQueries(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return connection.QueryRow(ctx, functionsVersionSQL).Scan(&next.version)
		})
		if err == nil && previous != nil && previous.version == next.version {
			*next = *previous
		} else if err == nil {
			err = c.runOnNewConnection(ctx, next.readFunctions)
		}
		if err != nil {
			return previous, nil
		}
		if isPooled {
			err = c.resolveDeclarations(ctx, next)
		}
		return next, nil
	})
	return effects, err
}

// FindForwardings suits sqlscan.ScanForwardedCalls.
func (e *FunctionEffects) FindForwardings(name string) []sqlscan.Forwarding {
	return e.Forwardings[name]
}

func (e *FunctionEffects) readFunctions(ctx context.Context, connection *pgx.Conn) error {
	// Decompiling a body locks its tables, and logins wait for this read.
	if _, err := connection.Exec(ctx, "SET lock_timeout = '500ms'"); err != nil {
		return err
	}
	if err := connection.QueryRow(ctx, relationLocksSQL).Scan(&e.TakesSessionLocks); err != nil {
		return err
	}
	var signature sqlscan.Signature
	var text string
	var usesSearchPath bool
	bodies := map[sqlscan.Reference][]string{}
	addBody := func(owner sqlscan.Reference, signature sqlscan.Signature) {
		body := sqlscan.ScanBody([]byte(text), signature)
		if body.MayAssignSetting {
			body.Flags |= sqlscan.RunsAssignment
		}
		e.Deallocates = e.Deallocates || strings.Contains(strings.ToLower(text), "deallocate")
		e.TakesSessionLocks = e.TakesSessionLocks || body.TakesSessionLock
		e.SettingNames, bodies[owner] = append(e.SettingNames, body.SettingNames...), append(bodies[owner], text)
		if e.addFlags(owner, body.Flags); len(body.Forwardings) > 0 {
			e.Forwardings[owner.Name] = append(e.Forwardings[owner.Name], body.Forwardings...)
		}
	}
	rows, _ := connection.Query(ctx, functionsSQL, dialect.Adapter)
	if _, err := pgx.ForEachRow(rows, []any{&signature.Name, &text, &signature.ArgumentNames, &signature.HasModes, &usesSearchPath}, func() error {
		if addBody(sqlscan.Reference{Kind: sqlscan.Call, Name: signature.Name}, signature); usesSearchPath {
			e.addDeclarations(signature.Name, text)
		}
		return nil
	}); err != nil {
		return err
	}
	view := sqlscan.Reference{Kind: sqlscan.Read}
	rows, _ = connection.Query(ctx, viewsSQL)
	if _, err := pgx.ForEachRow(rows, []any{&view.Name, &text}, func() error {
		addBody(view, sqlscan.Signature{})
		return nil
	}); err != nil {
		return err
	}
	var err error
	if e.ReadOnlyNames, err = findReadOnlyNames(ctx, connection, bodies); err == nil && len(e.Flags)+len(e.Forwardings) > 0 {
		err = e.propagateFlags(ctx, connection, bodies)
	}
	slices.Sort(e.SettingNames)
	e.SettingNames = slices.DeleteFunc(slices.Compact(e.SettingNames), func(name string) bool {
		return strings.HasPrefix(name, "lagproof.")
	})
	return err
}

// addFlags reports whether reference has gained a flag.
func (e *FunctionEffects) addFlags(reference sqlscan.Reference, flags sqlscan.Flags) bool {
	if flags&^e.Flags[reference] == 0 {
		return false
	}
	e.Flags[reference] |= flags
	return true
}

// propagateFlags gives each function and relation the flags of everything that it uses.
func (e *FunctionEffects) propagateFlags(ctx context.Context, connection *pgx.Conn, bodies map[sqlscan.Reference][]string) error {
	users, err := readDependencies(ctx, connection)
	if err != nil {
		return err
	}
	for name := range e.Forwardings {
		// A dependency does not show the arguments.
		for _, relation := range users[sqlscan.Reference{Kind: sqlscan.Call, Name: name}] {
			e.addFlags(relation, sqlscan.ComputesSettingName)
		}
	}
	for owner, texts := range bodies {
		for _, text := range texts {
			for used := range sqlscan.ListReferences([]byte(text), false) {
				users[used] = append(users[used], owner)
			}
			calls := sqlscan.ScanForwardedCalls([]byte(text), false, e.FindForwardings)
			e.SettingNames = append(e.SettingNames, calls.SettingNames...)
			e.addFlags(owner, calls.GetBodyFlags()|calls.Flags&sqlscan.CreatesHiddenState)
			if calls.Has(sqlscan.AssignsSetting) {
				e.addFlags(owner, sqlscan.RunsAssignment)
			}
		}
	}
	for pending := slices.Collect(maps.Keys(e.Flags)); len(pending) > 0; pending = pending[1:] {
		for _, user := range users[pending[0]] {
			if e.addFlags(user, e.Flags[pending[0]]) {
				pending = append(pending, user)
			}
		}
	}
	return nil
}

// readDependencies returns the relations that use each function or relation.
func readDependencies(ctx context.Context, connection *pgx.Conn) (map[sqlscan.Reference][]sqlscan.Reference, error) {
	users := map[sqlscan.Reference][]sqlscan.Reference{}
	var userName, usedName string
	var isWrite, isFunction bool
	addUser := func(userKind, usedKind sqlscan.ReferenceKind) {
		used := sqlscan.Reference{Kind: usedKind, Name: usedName}
		users[used] = append(users[used], sqlscan.Reference{Kind: userKind, Name: userName})
	}
	rows, _ := connection.Query(ctx, dependenciesSQL)
	_, err := pgx.ForEachRow(rows, []any{&userName, &isWrite, &isFunction, &usedName}, func() error {
		kind := sqlscan.Read
		if isWrite {
			kind = sqlscan.Write
		}
		if isFunction {
			addUser(kind, sqlscan.Call)
		} else {
			addUser(kind, sqlscan.Read)
			addUser(sqlscan.Write, sqlscan.Write)
		}
		return nil
	})
	return users, err
}
