// @ts-check
// Runs node-postgres clients against the PG* environment until they have seen epoch 3, then prints
// the number of rows that they committed.
import assert from "node:assert/strict";
import pg from "pg";

/**
 * @param {number} terminal
 * @returns {Promise<number>} the number of committed rows
 */
async function runTerminal(terminal) {
  const client = new pg.Client({ enableChannelBinding: true });
  await client.connect();
  await client.query(`SET app.terminal = ${terminal}`);
  // Transaction mode does not keep a setting that a function assigns.
  const regionSQL = process.env.POOL_MODE === "session" ? "SELECT set_region($1)" : "SELECT set_config('app.region', $1, false)";
  await client.query(regionSQL, [`region${terminal}`]);
  const moodID = (await client.query("SELECT 'mood'::regtype::oid AS id")).rows[0].id;
  client.setTypeParser(moodID, (value) => value.toUpperCase());
  for (let rowCount = 1; ; rowCount++) {
    await client.query("BEGIN");
    const { rows } = await client.query({
      name: "insert",
      text: "INSERT INTO item VALUES ($1) RETURNING current_setting('app.terminal') AS terminal, current_setting('lagproof.epoch') AS epoch",
      values: [terminal],
    });
    await client.query("COMMIT");
    assert.equal(rows[0].terminal, String(terminal));
    const state = await client.query("SELECT 'happy'::mood AS mood, current_setting('app.region') AS region");
    assert.deepEqual(state.rows, [{ mood: "HAPPY", region: `region${terminal}` }]);
    await assert.rejects(client.query("SELECT 1 / $1::int", [0]), { code: "22012" });
    if (rows[0].epoch === "3") {
      await client.end();
      return rowCount;
    }
  }
}

const rowCounts = await Promise.all([1, 2, 3, 4].map(runTerminal));
console.log("processed:", rowCounts.reduce((sum, count) => sum + count));
