// Writes and reads with node-postgres. The arguments are a URI and a dataset.
const assert = require("node:assert/strict");
const { Pool } = require("pg");
const Cursor = require("pg-cursor");

async function main(connectionString, dataset) {
  const pool = new Pool({ connectionString });
  const table = `${dataset}.vehicles`;
  assert.equal((await pool.query(`INSERT INTO ${table} VALUES ($1, $2)`, [1, "a"])).rowCount, 1);
  for (const [condition, values] of [
    ["vehicle_id = ANY($1::int[])", [1, 7]],
    ["vehicle_id = ANY($1)", [1, 7]],
    ["depot = ANY($1)", ["a", "North", 'b"c']],
  ]) {
    const result = await pool.query(`SELECT count(*) FROM ${table} WHERE ${condition}`, [values]);
    assert.deepEqual(result.rows, [{ count: "2" }]);
  }
  const time = new Date("2027-01-07T08:00:00.250Z");
  assert.deepEqual((await pool.query("SELECT $1::timestamptz AS time", [time])).rows, [{ time }]);

  const client = await pool.connect();
  const cursor = client.query(new Cursor(`SELECT depot FROM ${table} ORDER BY vehicle_id`));
  assert.deepEqual(await cursor.read(2), [{ depot: "a" }, { depot: "North" }]);
  assert.deepEqual(await cursor.read(2), [{ depot: "South" }]);
  await cursor.close();
  client.release();
  await pool.end();
}

main(...process.argv.slice(2));
