package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestDefaultPrivilegesGiveNoAccessToTheCopyState(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, `CREATE SCHEMA lagproof; CREATE ROLE analyst;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO analyst; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO analyst;`+createStateSQL)
	require.Empty(t, pgtest.QueryValue[[]string](t, dsn, `SELECT ARRAY(
		SELECT DISTINCT relname::text FROM pg_class, aclexplode(relacl)
		WHERE relnamespace = 'lagproof'::regnamespace AND grantee <> relowner)`))
}
