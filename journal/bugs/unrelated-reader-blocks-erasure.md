# A reader that never stops blocks the erasure of all datasets

- Status: open
- Ids: N22a, K40
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

While a token keeps reading an old version, the files of dropped tables stay in the store, also those that it cannot read.

## Cause

A read retains a version of the whole warehouse.

## Why no fix keeps the promises

[Pins without reads are limited](unrelated-token-blocks-erasure.md). But take a token of dataset `a` that reads and pins version V once in each period, for good.
P8 says that V stays readable, with every dataset, for a period after each such use, and that a use of a readable version succeeds. So an admin can read dataset `b` at V at any time, and its data cannot be erased.
A fix must either refuse that token at some point, or let `b` expire under its pin. Both were built, and both were reverted because they narrow P8. Today an admin ends the hold by revoking the token.

## Failed attempts

Retention by dataset was built for pins and HTTP queries, run on real processes with a period of 6 s, and reverted. The retention record listed each
use of a limited token with its datasets. A version that only such uses kept stayed retained but became partial, and gave `VERSION_EXPIRED` to any token
with other datasets. Cleanup walked the tables of those datasets, and deleted the version's other data objects.

The reproduction held: the dropped table's file left the store after 11 s. The reader still read its own dropped table, and an admin got `VERSION_EXPIRED`.
Each of these cases ran once, and failed:

| Case | Result |
|---|---|
| A node of 989b95bc writes the retention record, for any pin | It drops the unknown fields. The reader's version expired and its objects were deleted, although it renewed its pin every second. |
| A node of 989b95bc joins after a version became partial | It accepted an admin's pin, and gave `DATA_CORRUPTED` for the query. New nodes then took the version for whole: it could be tagged, and `verify` reported a missing object. |
| The dropped table has one row | The row stayed in the store, in a metadata pack that the partial version needs. |
| The reader keeps a PostgreSQL transaction open instead of a pin | The file stayed. The transaction holds a range of versions, which the attempt did not cover. |

A separate catalog entry would survive the old node's writes. But that node reads only the one set of retained versions: it expires and deletes a partial version
outside that set, and serves one inside it as whole. Waiting until all nodes are new covers the first case and not the second.

**A bound on a limited token's reads** was built in `3465313c`, and reverted. A token that may not read every dataset got `PERMISSION_DENIED` for a version that had been superseded five to six periods ago,
and its transactions and attempts ended after 24 periods. The reproduction held, and so did a simulation with faults and with the writes of 0.3.0. Chained, the bounds still allowed about 80 hours.
But it weakens P8 and the manual's retention rules: a version no longer stays readable for a period after its last read, and an open transaction no longer keeps its version. A tenant's job of several hours, which works in 0.3.0, would fail.
The commit remains in the history, in case that trade is ever preferred.

**Retention by dataset behind a required feature** was built in `4c10de84`, and reverted. Reads, pins, leases and intents carried their token's datasets, and a second set of versions decided about each dataset's data files.
The reproduction held, and so did 120 seeds of a simulation with faults. An independent tester (a model) saw no file deleted that a holder needed, but found:

| Case | Result |
|---|---|
| A limited token has just pinned a version | Other datasets give `VERSION_EXPIRED` there, even unchanged ones. An admin cannot pin, tag or `diff` it, or list `pg_class`. |
| A paused node of 0.3.0 resumes with a pin in flight | It drops the second set, in 6 of 7 runs. Queries give `DATA_CORRUPTED`, the version can be tagged, and `backup create` succeeds without the file. |
| A tag is deleted, without any limited token | Cleanup sets the feature, so 0.3.0 no longer starts. |
| `catalog restore` | An expired dataset is readable again if none of its files was deleted. |

The last three look repairable; the first is the design. Commits of up to 768 KiB also stayed in the metadata packs of a held version, so it erased only larger files.

**Counting only the statements that read a table** was considered, and not built. The reproduction would hold, because its reader runs `SELECT 1`. A reader of one of its own tables would block erasure as before,
and `SELECT 1` at a version, with which a client can keep it, would stop doing so.

**Rewriting the held version** fails for the same reason as the others: whatever form its other datasets take, P8 lets an admin read them, and then they are not erased.

## Cost

None.

## Tests

`SharedNamesTest.expiresATableWhileOnlyAnUnrelatedTokenReadsItsVersion` is expected to fail.
