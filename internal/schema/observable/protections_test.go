package observable_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/observable"
)

func TestRulesThatAGatewayCannotApplyAreACondition(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	superuser := openCopy(t, server.DSN())
	superuser.execute("CREATE ROLE migrator LOGIN PASSWORD 'secret' IN ROLE pg_monitor")
	restricted := openCopy(t, server.GetRoleDSN("migrator", "secret"))
	const name = "gateway:remote_logins"
	require.NotContains(t, listNames(observable.Compare(superuser.readProfile(), restricted.readProfile())), name)

	superuser.reader.AppliesHBARules, restricted.reader.AppliesHBARules = true, true
	readable, unreadable := superuser.readProfile(), restricted.readProfile()
	require.Contains(t, listNames(observable.Compare(readable, unreadable)), name)
	require.NotContains(t, listNames(observable.Compare(unreadable, unreadable)), name)
	require.NotContains(t, listNames(observable.Compare(unreadable, readable)), name)

	superuser.execute("DO $$ BEGIN EXECUTE format('COPY (SELECT 1) TO %L', current_setting('hba_file')); END $$")
	require.Contains(t, listNames(observable.Compare(readable, superuser.readProfile())), name)
}
