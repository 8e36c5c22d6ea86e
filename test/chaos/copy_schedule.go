package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	copyRoundCount      = 3
	copyFaultsPerRound  = 3
	rowMovementInterval = 100 * time.Millisecond
	smallLogSetting     = "log.max_size=32MiB"
	rewriteInterval     = 3 * time.Second
)

// createMovingTablesSQL adds a partitioned table with a random key and TOAST values, a table without a key, and
// one that is large enough for concurrent index builds under smallLogSetting.
const createMovingTablesSQL = `
	CREATE TABLE parcel (
		id uuid DEFAULT gen_random_uuid(), depot integer, serial_number integer, label text, revision integer DEFAULT 0,
		PRIMARY KEY (id, depot), UNIQUE (serial_number, depot)
	) PARTITION BY LIST (depot);
	CREATE TABLE parcel_0 PARTITION OF parcel FOR VALUES IN (0);
	CREATE TABLE parcel_1 PARTITION OF parcel FOR VALUES IN (1);
	ALTER TABLE parcel ALTER label SET STORAGE EXTERNAL;
	INSERT INTO parcel (depot, serial_number, label)
	SELECT n % 2, n, repeat(md5(n::text), CASE WHEN n % 20 < 2 THEN 100 ELSE 2 END) FROM generate_series(1, 3000) AS n;
	CREATE INDEX ON parcel (revision);
	CREATE TABLE fare (id integer PRIMARY KEY, code integer UNIQUE, zone integer, note text);
	INSERT INTO fare SELECT n, n, n % 10, repeat('-', 60) FROM generate_series(1, 7000) AS n;
	CREATE INDEX fare_zone ON fare (zone);
	CREATE TABLE gate_log (gate integer, note text);
	INSERT INTO gate_log SELECT n % 500, md5((n % 1000)::text) FROM generate_series(1, 3000) AS n;
`

// rowMovements put rows on earlier and later pages. None waits for a row lock, so none can deadlock with the load.
var rowMovements = []string{
	`UPDATE shipment SET updated_at = now()
		WHERE id IN (SELECT id FROM shipment WHERE random() < 0.05 FOR NO KEY UPDATE SKIP LOCKED)`,
	"UPDATE document SET id = DEFAULT WHERE id IN (SELECT id FROM document WHERE random() < 0.1 FOR UPDATE SKIP LOCKED)",
	"UPDATE invoice SET id = DEFAULT WHERE id IN (SELECT id FROM invoice WHERE random() < 0.05 FOR UPDATE SKIP LOCKED)",
	"UPDATE parcel SET revision = revision + 1 WHERE random() < 0.05",
	"UPDATE parcel SET id = DEFAULT WHERE random() < 0.03",
	"UPDATE parcel SET depot = 1 - depot WHERE depot < 2 AND random() < 0.02",
	`WITH deleted AS (DELETE FROM parcel WHERE random() < 0.02 RETURNING *)
		INSERT INTO parcel SELECT id, depot, serial_number, reverse(label), 0 FROM deleted`,
	`WITH deleted AS (DELETE FROM parcel WHERE random() < 0.02 RETURNING *)
		INSERT INTO parcel (depot, serial_number, label) SELECT depot, serial_number, label FROM deleted`,
	"UPDATE fare SET code = -code WHERE id % 100 = 0; UPDATE fare SET code = 7100 + code WHERE code < 0",
	"UPDATE gate_log SET gate = gate + 1 WHERE random() < 0.005",
	`WITH deleted AS (DELETE FROM gate_log WHERE random() < 0.005 RETURNING *)
		INSERT INTO gate_log SELECT gate, note FROM deleted, generate_series(1, 2) WHERE random() < 0.5`,
	"VACUUM parcel, shipment, invoice, document, gate_log",
}

// definitionChanges concern the tables whose indexes a replica defers or is building.
var definitionChanges = []string{
	`DROP TABLE IF EXISTS parcel_2; CREATE TABLE parcel_2 PARTITION OF parcel FOR VALUES IN (2);
		INSERT INTO parcel (depot, serial_number, label) SELECT 2, n, 'new' FROM generate_series(1, 50) AS n`,
	`DROP TABLE IF EXISTS fare_copy; CREATE TABLE fare_copy (LIKE fare INCLUDING ALL);
		INSERT INTO fare_copy SELECT * FROM fare WHERE id <= 50`,
	"ALTER TABLE fare RENAME note TO remark; ALTER TABLE fare RENAME remark TO note",
	"ALTER TABLE fare ALTER zone TYPE bigint", "ALTER TABLE fare ALTER zone TYPE integer",
	"DROP INDEX fare_zone; CREATE INDEX fare_zone ON fare (zone)",
	"ALTER TABLE parcel DETACH PARTITION parcel_1; ALTER TABLE parcel ATTACH PARTITION parcel_1 FOR VALUES IN (1)",
}

var tableRewrites = []string{
	"VACUUM FULL document", "VACUUM FULL parcel_0", "VACUUM FULL gate_log", "CLUSTER parcel_1 USING parcel_1_pkey",
	"CLUSTER invoice USING invoice_shipment_id_key",
}

// generateCopySchedule moves rows during the initial copy and during the copies to emptied read regions, and interrupts
// the loading replica, its links and the primary.
func generateCopySchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 19))
	plan.setupSQL, plan.steps = createMovingTablesSQL, nil
	plan.settings = append(slices.Clip(plan.settings), smallLogSetting)
	for round := range copyRoundCount {
		loadingSite := chooseItem(random, "cloud-b", "cloud-c")
		if round > 0 {
			plan.steps = append(plan.steps, step{faults: []fault{{
				kind: "wipe", role: roleAgent, site: loadingSite,
			}}})
		}
		for index := range copyFaultsPerRound {
			interruption := fault{
				kind:  chooseItem(random, "kill", "kill", kindTerminate, "flap", "partition", "stall"),
				site:  chooseItem(random, loadingSite, loadingSite, "onprem", "cloud-a"),
				delay: chooseDuration(random, 3*time.Second), duration: time.Second,
			}
			if round == copyRoundCount-1 && index == 0 && seed%2 == 0 {
				interruption.kind, interruption.site = "failover", "onprem"
			}
			switch interruption.kind {
			case "kill":
				interruption.options = chooseItem(random, nil, []string{onlyProcessOption}, []string{onlyDatabaseOption})
				interruption.role = roleAgent
			case kindTerminate, "failover":
				interruption.role = roleAgent
			}
			plan.steps = append(plan.steps, step{
				activity: activityRowMovement, faults: []fault{interruption}, waitsForMatch: index == copyFaultsPerRound-1,
			})
		}
	}
	return plan
}

func (a *activityClients) startRowMovement() {
	a.repeatStatements(rowMovementInterval, a.shard.Gateway, rowMovements...)
	a.repeatStatements(rewriteInterval, a.shard.Gateway, tableRewrites...)
	if a.run.schedule.seed%4 < 2 {
		a.repeatStatements(rewriteInterval, a.shard.Gateway, definitionChanges...)
	}
}
