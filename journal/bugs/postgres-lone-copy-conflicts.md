# A lone COPY is not repeated after a conflict

- Ids: postgres-19, transactions-15
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port, and transactions

## Symptom

A lone `COPY ... (UPSERT)` failed with `40001` if another commit changed one of its keys during the transfer.

## Cause

It ran in a transaction that began before its data arrived.

## Fix

It takes its version after the transfer, and loads its file again after a conflict, up to 100 times. A lone write under `lockstep.snapshot_reads` is
repeated in the same way.

## Failed attempts

None.

## Cost

A lone COPY opens two snapshots, and claims its key twice; not measured.

## Tests

`ProtocolTest.commitsALoneCopyDespiteAConcurrentChangeOfItsKey` failed without the fix. `TransactionTest.repeatsConcurrentLoneCopiesOfOneKey` covers the repetition. Both reproductions hold.
