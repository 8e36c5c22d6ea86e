package upstream

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// userTypesSQL omits the row types of temporary tables and partitions, which come and go.
	userTypesSQL = `
		FROM pg_type t LEFT JOIN pg_type element ON element.oid = t.typelem
			LEFT JOIN pg_class c ON c.oid = greatest(t.typrelid, element.typrelid) LEFT JOIN pg_range r ON r.rngtypid = t.oid
		WHERE t.oid >= 16384 AND NOT pg_is_other_temp_schema(t.typnamespace) AND c.relispartition IS NOT TRUE`
	typesSQL = `SELECT t.oid, format_type(t.oid, NULL),
		CASE WHEN t.typsend = 'array_send'::regproc AND t.typtype = 'b' THEN 'a' ELSE t.typtype::text END,
		coalesce(r.rngsubtype, t.typbasetype)` + userTypesSQL
	// The name of a type includes that of its schema.
	typesVersionSQL = `SELECT concat(count(*), ':', sum(t.xmin::text::bigint), ':', sum(n.xmin::text::bigint), ':', pg_postmaster_start_time())
		FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace WHERE t.oid >= 16384`
)

// Values of Type.Kind.
const (
	KindArray     = "a"
	KindComposite = "c"
	KindDomain    = "d"
	KindRange     = "r"
)

// Type is a user-defined type.
type Type struct {
	Name string
	// Kind is pg_type.typtype, or KindArray.
	Kind string
	// BaseID is the base type of a domain, or the subtype of a range.
	BaseID uint32
}

// Types holds one copy's user-defined types. It is immutable.
type Types struct {
	version string
	byID    map[uint32]Type
	ids     map[string]uint32
}

// ReadTypes returns the types as of a time after notBefore. With an error it returns the last known ones, or nil.
func (c *Copy) ReadTypes(ctx context.Context, notBefore time.Time) (*Types, error) {
	return c.types.getSince(notBefore, func(types *Types) (*Types, error) {
		err := c.RunQueries(context.WithoutCancel(ctx), func(ctx context.Context, connection *pgx.Conn) (err error) {
			types, err = refreshTypes(ctx, connection, types)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("read user-defined types: %w", err)
		}
		return types, nil
	})
}

func refreshTypes(ctx context.Context, connection *pgx.Conn, previous *Types) (*Types, error) {
	types := &Types{byID: map[uint32]Type{}, ids: map[string]uint32{}}
	err := connection.QueryRow(ctx, typesVersionSQL).Scan(&types.version)
	if err != nil || previous != nil && previous.version == types.version {
		return previous, err
	}
	var id uint32
	var row Type
	rows, _ := connection.Query(ctx, typesSQL, pgx.QueryExecModeExec)
	if _, err := pgx.ForEachRow(rows, []any{&id, &row.Name, &row.Kind, &row.BaseID}, func() error {
		types.byID[id], types.ids[row.Name] = row, id
		return nil
	}); err != nil {
		return previous, err
	}
	return types, nil
}

// GetType returns the zero value for an unknown id.
func (t *Types) GetType(id uint32) Type { return t.byID[id] }

// TranslateID returns the ID in target of the type that has id in t, or else id and false.
func (t *Types) TranslateID(id uint32, target *Types) (uint32, bool) {
	if translated, isKnown := target.ids[t.byID[id].Name]; isKnown {
		return translated, true
	}
	return id, false
}

// HasSameIDs reports whether every type of t has the same ID in other.
func (t *Types) HasSameIDs(other *Types) bool {
	for id, own := range t.byID {
		if other.byID[id].Name != own.Name {
			return false
		}
	}
	return true
}
