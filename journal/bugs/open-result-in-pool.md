# One SELECT makes a node fail other clients' statements until it restarts

- Ids: executor-3
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing SQL answers over HTTP

## Symptom

After `SELECT {'"NULL"': 1}`, every statement that took the same DuckDB connection got `INTERNAL`.

## Cause

`RowReader` respelled types by replacing text, also inside field names, and then failed to parse the type. Its constructor left the result open, and the connection returned to the pool.

## Fix

The respelling skips quoted names, the constructor closes its result on failure, and no connection returns to the pool after any error.

## Failed attempts

None.

## Cost

A failed statement costs a new connection. Not measured.

## Tests

`DuckDbDefectsTest.keepsFieldNamesThatSpellTypes` and `TransferTest.discardsTheConnectionOfAFailedStatement` failed without the fix. `executor_open_result_in_pool.py` holds.
