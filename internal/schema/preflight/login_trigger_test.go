package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestLoginTriggerThatCanWriteIsRefused(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(18))
	pgtest.Exec(t, server.DSN(), `
		CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
		CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql STABLE AS 'BEGIN END';
		CREATE EVENT TRIGGER writer ON login EXECUTE FUNCTION record_login();
		CREATE EVENT TRIGGER reader ON login EXECUTE FUNCTION check_login()`)
	report := inspectDatabase(t, server.DSN(), preflight.Options{IsPrimary: true})
	objects := listObjects(report.Findings, preflight.SeverityError)
	require.Contains(t, objects, "event trigger writer")
	require.NotContains(t, objects, "event trigger reader")
}
