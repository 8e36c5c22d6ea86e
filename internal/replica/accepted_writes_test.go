package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestRowsThatOnlyThePrimarysSessionAcceptsAreApplied(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `CREATE TABLE lease (id int PRIMARY KEY, holder regrole, deputies regrole[]);
		CREATE DOMAIN office_time AS timestamptz CHECK (extract(hour FROM VALUE) BETWEEN 8 AND 18);
		CREATE TABLE pickup (id int PRIMARY KEY, due_at office_time, created_at timestamptz CHECK (created_at < now()))`,
		pgtest.WithVersion(18))
	cluster.startMigration()
	cluster.requireExactReplication()
	for _, testCase := range []struct{ name, script string }{
		{"label of a new enum", `CREATE TYPE state AS ENUM('new'); ALTER TYPE state ADD VALUE 'lost';
			CREATE TABLE parcel (state state DEFAULT 'lost'); INSERT INTO parcel VALUES ('lost')`},
		{"role that is dropped again", `CREATE ROLE "Worker"; CREATE ROLE deputy;
			INSERT INTO lease VALUES (1, '"Worker"', '{deputy,NULL}'), (2, '-', NULL); COMMIT;
			UPDATE lease SET holder = NULL, deputies = NULL; DROP ROLE "Worker", deputy`},
		{"domain that depends on the time zone", `SET TimeZone = 'Asia/Tokyo';
			INSERT INTO pickup VALUES (1, '2026-03-02 09:00'), (2, '2026-03-02 10:00'); COMMIT;
			UPDATE pickup SET due_at = due_at + '1 hour'`},
	} {
		cluster.targets[0].stopService()
		pgtest.Exec(t, cluster.source.DSN(), testCase.script)
		cluster.targets[0].startService(t)
		t.Log(testCase.name)
		cluster.requireExactReplication()
	}
	_, err := pgtest.Connect(t, cluster.targets[0].DSN()).Exec(t.Context(), "SELECT '2026-03-02 03:00'::office_time")
	require.ErrorContains(t, err, "violates check constraint", "the replica's domain is restored")
}
