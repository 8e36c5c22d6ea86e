package dialect_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/dialect"
)

func TestParseVersion(t *testing.T) {
	for text, expected := range map[string]dialect.Version{"13.23": 13, "14.2 (Debian 14.2-1)": 14, "18beta1": 18, "15": 15, "": dialect.Newest} {
		require.Equal(t, expected, dialect.ParseVersion(text), text)
	}
}

// Version 15 runs each expression unchanged, and so is the reference.
func TestAdaptedExpressionsHaveTheNativeValue(t *testing.T) {
	t.Parallel()
	expectedValues := map[string]string{
		`ARRAY(SELECT 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name))
			FROM unnest('{app.tenant,role,DateStyle,datestyle,app.unset}'::text[]) AS name)`: "{t,t,f,f,NULL}",
		"has_parameter_privilege('lc_messages', 'SET')":                                                     "false",
		"pg_catalog.has_parameter_privilege(session_user, 'lc_messages', 'SET')":                            "true",
		"(SELECT count(parname) FROM pg_parameter_acl, aclexplode(paracl))":                                 "0",
		"(SELECT bool_or(indnullsnotdistinct) FROM pg_index)":                                               "false",
		"(SELECT pg_get_function_sqlbody(oid) IS NULL FROM pg_proc WHERE oid = 89)":                         "true",
		"(SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'victim')": "true",
	}
	for _, version := range []int{13, 14, 15} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, pgtest.WithVersion(version))
			pgtest.Exec(t, server.DSN(), "CREATE ROLE app LOGIN PASSWORD 'secret'")
			pgtest.Connect(t, server.GetRoleDSN("app", "secret")+"&application_name=victim")
			connection := pgtest.Connect(t, server.DSN())
			_, err := connection.Exec(t.Context(), "SET app.tenant = 1; SET ROLE app")
			require.NoError(t, err)
			for expression, expected := range expectedValues {
				var value string
				require.NoError(t, connection.QueryRow(t.Context(), "SELECT ("+expression+")::text", dialect.Adapter).Scan(&value), expression)
				require.Equal(t, expected, value, expression)
			}
		})
	}
}
