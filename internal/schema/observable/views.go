package observable

import (
	"context"
	"maps"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// maxViewBytes bounds the read of one materialized view, which is not paced and delays a REFRESH of it.
const maxViewBytes = 64 << 20

// View describes the rows of a materialized view.
type View struct {
	// Digest is independent of the order of the rows. It is empty if they were not read.
	Digest string `json:"digest,omitempty"`
	// Problem says why a read failed.
	Problem string `json:"problem,omitempty"`

	name change.TableName
	// version changes with each REFRESH, because even a concurrent one updates the view's row of pg_class.
	version string
}

func (r *Reader) listViews(ctx context.Context) (map[string]View, error) {
	rows, _ := r.querier.Query(ctx, `
		SELECT nspname, relname, concat_ws(' ', pg_class.oid, pg_class.xmin, relfilenode)
		FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE relkind = 'm' AND relispopulated AND `+catalog.UserSchemaCondition)
	views := map[string]View{}
	var view View
	_, err := pgx.ForEachRow(rows, []any{&view.name.Schema, &view.name.Table, &view.version}, func() error {
		views[strings.ToValidUTF8(view.name.String(), "?")] = view
		return nil
	})
	return views, err
}

func (r *Reader) addViewDigests(ctx context.Context, views map[string]View, needsDigest func(string) bool) {
	r.viewsMutex.Lock()
	defer r.viewsMutex.Unlock()
	for name, view := range views {
		if known := r.knownViews[name]; known.version == view.version && known.Digest != "" {
			view = known
		} else if needsDigest(name) {
			view.Digest, view.Problem = r.computeDigest(ctx, view.name)
		}
		views[name] = view
	}
	r.knownViews = maps.Clone(views)
}

// computeDigest returns either a digest or a problem. The problem omits the server's message, which can quote a row.
func (r *Reader) computeDigest(ctx context.Context, name change.TableName) (digest, problem string) {
	var sizeBytes int64
	err := pgx.BeginFunc(ctx, r.querier, func(transaction pgx.Tx) error {
		// The second timeout releases the view's lock if this process is paused.
		if _, err := transaction.Exec(
			ctx, "SET LOCAL lock_timeout = '100ms'; SET LOCAL idle_in_transaction_session_timeout = '2s'",
		); err != nil {
			return err
		}
		err := transaction.QueryRow(ctx, "SELECT pg_table_size($1::text::regclass)", name.SQL()).Scan(&sizeBytes)
		if err != nil || sizeBytes > maxViewBytes {
			return err
		}
		return transaction.QueryRow(ctx, `
			SELECT concat_ws(' ', count(*), sum(('x' || left(hash, 16))::bit(64)::bigint), sum(('x' || right(hash, 16))::bit(64)::bigint))
			FROM (SELECT encode(sha256(convert_to(ROW(stored.*)::text, 'UTF8')), 'hex') AS hash FROM `+name.SQL()+
			` AS stored OFFSET 0) AS hashed`,
			pgx.QueryExecModeExec).Scan(&digest)
	})
	switch sqlState := postgres.GetSQLState(err); {
	case sqlState == pgerrcode.LockNotAvailable:
		return "", "a refresh is running"
	case sqlState != "":
		return "", "reading it failed with SQLSTATE " + sqlState
	case err != nil:
		return "", "reading it was interrupted"
	case sizeBytes > maxViewBytes:
		return "", "it is larger than " + humanize.IBytes(maxViewBytes)
	}
	return digest, ""
}
