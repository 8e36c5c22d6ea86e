package harness

import (
	"fmt"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// missedWritesSQL has the effects of the freight load, in bulk. Its parameter is the percentage of the rows to write.
// The lowest identifiers are those that the load writes most often.
const missedWritesSQL = `
	CREATE TEMPORARY TABLE selected AS SELECT id FROM shipment WHERE id <= 1000 OR abs(hashint8(id)) %% 100 < %d;
	ANALYZE selected;
	UPDATE shipment SET status = 'in transit', scan_count = scan_count + 2, updated_at = now()
	WHERE id IN (SELECT id FROM selected);
	INSERT INTO scan_event (shipment_id, status, request_id, terminal_id)
	SELECT id, 'in transit', -id, terminal_id FROM selected, generate_series(1, 2) AS terminal_id;

	CREATE TEMPORARY TABLE exchanged AS
	SELECT id, tracking_number, row_number() OVER (ORDER BY md5(id::text)) - 1 AS ordinal
	FROM shipment JOIN selected USING (id) WHERE id %% 20 = 1 AND id < (SELECT max(id) FROM selected);
	ANALYZE exchanged;
	CREATE TEMPORARY TABLE new_number AS
	SELECT own.id, other.tracking_number FROM exchanged AS own JOIN exchanged AS other ON other.ordinal = own.ordinal # 1;
	UPDATE shipment SET tracking_number = '~' || tracking_number WHERE id IN (SELECT id FROM new_number);
	UPDATE shipment SET tracking_number = new_number.tracking_number FROM new_number WHERE shipment.id = new_number.id;

	UPDATE invoice SET paid_at = now() WHERE shipment_id IN (SELECT id FROM selected WHERE id %% 4 = 0);
	DELETE FROM invoice WHERE shipment_id IN (SELECT id FROM selected WHERE id %% 10 IN (1, 3));
	INSERT INTO invoice (shipment_id, amount) SELECT id, 7 FROM selected WHERE id %% 10 = 1;

	UPDATE document SET revision = revision + 1 WHERE shipment_id IN (SELECT id FROM selected);
	UPDATE document SET id = DEFAULT WHERE shipment_id IN (SELECT id FROM selected WHERE id %% 2 = 0);`

// RestoreStaleSeed fills the first shard of site with a base backup of the source's freight tables, and then writes
// stalePercent of the source's shipments. The writes insert, delete, change keys and exchange unique values.
func (c *Cluster) RestoreStaleSeed(site string, stalePercent int) {
	c.t.Helper()
	c.InjectFault("restore-backup", site+"-0", Sites[0])
	pgtest.Exec(c.t, c.GetDSN(0, Sites[0]), fmt.Sprintf(missedWritesSQL, stalePercent))
}
