package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/managed"
)

// platformDDL has statements whose capture, replay or comparison depends on the version or on the role. %d is the epoch.
const platformDDL = `
	SET ROLE freight;
	ALTER TABLE invoice ADD note_%[1]d text DEFAULT 'open';
	CREATE TYPE span_%[1]d AS RANGE (subtype = numeric);
	CREATE FUNCTION double_%[1]d(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
	CREATE TABLE job_%[1]d (id serial, queue int, span span_%[1]d, created date CHECK (date_part('year', created) > 2000),
		weight int GENERATED ALWAYS AS (double_%[1]d(queue)) STORED, PRIMARY KEY (id, queue)) PARTITION BY LIST (queue);
	CREATE TABLE job_%[1]d_default PARTITION OF job_%[1]d DEFAULT;
	INSERT INTO job_%[1]d (queue, span, created) SELECT n, '[1,2)', '2020-01-01' FROM generate_series(1, 100) AS n;
	CREATE UNIQUE INDEX ON job_%[1]d (queue);
	CREATE VIEW job_count_%[1]d AS SELECT count(*) FROM job_%[1]d`

// The main job from each older version, and to each imitated service. A service is the primary between the cutover and the
// rollback, and the older version is then its replica.
func TestMigrationUnderLoadBetweenPlatforms(t *testing.T) {
	t.Parallel()
	for name, platform := range map[string]struct {
		sourceVersion int
		profile       managed.Profile
	}{
		"13 to Amazon RDS": {13, managed.AmazonRDS},
		"14 to Cloud SQL":  {14, managed.CloudSQL},
		"15 to Azure":      {15, managed.Azure},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := migrationOptions
			options.ShardCount = 1
			options.Settings = append([]string{"gateway.allowed_networks=[127.0.0.0/8]"}, options.Settings...)
			cluster := platform.profile.Start(t, platform.sourceVersion, options)
			pgtest.Exec(t, cluster.GetDSN(0, "onprem"), applicationOwnerSQL+"; GRANT CREATE ON SCHEMA public TO freight")
			epoch := 0
			migrateUnderLoad(t, cluster, func(site string) {
				epoch++
				pgtest.Exec(t, cluster.GetGatewayDSN(0), fmt.Sprintf(platformDDL, epoch))
				if site == "onprem" && !platform.profile.HasEventTriggers() {
					cluster.MustRun("apply-definitions")
				}
				cluster.RequireMatch()
				if site == "onprem" {
					acceptWhenNamed(t, cluster, "passwords:epoch_2")
					acceptWhenNamed(t, cluster, "setting:custom")
				}
				acceptWhenNamed(t, cluster, "schema:owner_of_schema_public")
			})
			require.Equal(t, 100, pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), "TABLE job_count_2"))

			// The first failover loses the slot of the older version. The second is one of the service as the primary.
			load := cluster.StartLoad(100)
			cluster.InjectFault("failover", "onprem-0")
			load.WaitForCommits(50)
			cluster.CutOver("cloud-a")
			cluster.InjectFault("failover", "cloud-a-0")
			load.WaitForCommits(50)
			load.StopAndVerify()
		})
	}
}
