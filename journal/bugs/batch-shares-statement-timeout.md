# All executions of a batch share one `statement_timeout`

- Status: fixed
- Ids: pgwire-6
- Rank: 3
- Found by: an independent tester (a model), testing the PostgreSQL port

## Symptom

400 pipelined upserts of one key failed with `57014` under a timeout that fitted 60 of them, and so did each retry.

## Cause

A batch was registered as one statement, although a key with n rows needs n rounds.

## Fix

Each round is registered by itself, and so has a whole timeout. A round applies its rows as one statement.

## Failed attempts

None.

## Tests

`BatchTimeoutTest`.

## Cost

The slow query log and the list of running statements show the steps of a batch, and not the batch. Speed was not measured.
