package observable_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestCustomSettingsThatCannotBeListedAreNamed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("billing.tax_rate", "0.2"))
	pgtest.Exec(t, server.DSN(), "CREATE ROLE migrator LOGIN PASSWORD 'secret'")
	source, target := openCopy(t, server.GetRoleDSN("migrator", "secret")), openCopy(t, pgtest.Start(t).DSN())
	require.Equal(t, []string{"setting:custom"}, listDifferences(source, target))

	pgtest.Exec(t, server.DSN(),
		"GRANT SELECT ON pg_file_settings TO migrator; GRANT EXECUTE ON FUNCTION pg_show_all_file_settings TO migrator")
	require.Equal(t, []string{"setting:billing.tax_rate"}, listDifferences(source, target))
}
