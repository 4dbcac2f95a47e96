# A reader that never stops blocks the erasure of all datasets

- Status: open
- Ids: N22a, K40
- Rank: 2
- Found by: an independent tester (a model), testing the known issues
- Known issue: A token that keeps querying one version, or keeps a transaction open, keeps the deleted data of every dataset in the store until it is revoked.

## Symptom

While a token keeps reading an old version, the files of dropped tables stay in the store, also those that it cannot read.

## Cause

A read retains a version of the whole warehouse.

## Fix

None yet. [Pins are limited](unrelated-token-blocks-erasure.md), but reads cannot be: each one keeps its version readable for another period (P8).
What remains is retention by dataset. It changes what P8 promises to other tokens, and needs:

- Packs that hold one dataset, or a rewrite of a retained version's metadata. Today a metadata pack has the nodes and the small files of all datasets.
- Datasets on the ranges that transactions and intents hold, in the backup of the retained versions, and in `verify`, `restore` and `diff`.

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
The commit remains in the history, in case that trade is ever preferred. A fix that keeps the promises needs retention by dataset behind a required feature, which would exclude the old nodes of the first two cases.

## Cost

None.

## Tests

`SharedNamesTest.expiresATableWhileOnlyAnUnrelatedTokenReadsItsVersion` is expected to fail.
