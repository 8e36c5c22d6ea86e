package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestEncodingTriggerConvertsOnlyTheValuesThatTheLogCarries(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, func(_ testing.TB, config *pgserver.Config) {
		config.InitdbArguments = []string{"--encoding=WIN1252", "--locale=C"}
	})
	connection := pgtest.Connect(t, server.DSN())
	require.NoError(t, control.Install(t.Context(), connection, control.StatePrimary))
	require.NoError(t, fence.Install(t.Context(), connection, fence.Options{IsPrimary: true}))
	const unassignedSQL = `convert_from('\x81', 'WIN1252')`
	require.NoError(t, execute(connection, `
		CREATE TABLE public.scan (dropped int, state int, "Short name" text, body text, content bytea, options json);
		ALTER TABLE public.scan DROP dropped, ALTER body SET STORAGE EXTERNAL, ALTER content SET STORAGE EXTERNAL;
		INSERT INTO public.scan VALUES (0, 'a', repeat('x', 600000) || `+unassignedSQL+`, NULL, '{}');
		SELECT lagproof.reconcile_encoding_trigger('public.scan');
		CREATE ROLE writer; GRANT INSERT, UPDATE ON public.scan TO writer; SET ROLE writer; RESET lagproof.agent`))

	require.NoError(t, execute(connection, "UPDATE public.scan SET state = 1"))
	require.NoError(t, execute(connection, "INSERT INTO public.scan (content) VALUES (repeat('x', 600000)::bytea)"))
	for _, sql := range []string{
		`UPDATE public.scan SET "Short name" = ` + unassignedSQL,
		"UPDATE public.scan SET body = repeat('y', 600000) || " + unassignedSQL,
		"INSERT INTO public.scan (body) VALUES (repeat('y', 600000) || " + unassignedSQL + ")",
	} {
		require.ErrorContains(t, execute(connection, sql), "has no equivalent", sql)
	}
}
