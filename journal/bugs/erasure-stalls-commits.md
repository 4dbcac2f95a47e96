# At saturation, single commits take 90 s without a refusal

- Status: fixed
- Finder: the `telemetry` workload at its full rate

## Symptom

A few commits took 44 to 115 s in every run. Their writers' later batches timed out, and their own retries got `UNAVAILABLE` after 15 s each.

## Cause

The read-ahead of request bodies was suspected, wrongly. Timers for the stages of a commit put all of the time in the exact conflict check, and stack samples showed its statements waiting for GETs and for DuckDB.

The erasure of a vehicle reads every table of its dataset, which has up to 400. The check took them one at a time, with several statements and rounds of GETs for each.
Meanwhile the other writers changed all of them again, so each round was longer than the one before, until the load ended. Only the number of rounds was limited.

## Fix

[Hashes of tenants and matched keys](../conflict-hints.md) let the sequencer decide these commits. The exact check takes eight tables at a time, and starts no fourth round after 15 s.

## Test

`ConflictHintsTest` counts the rounds of a delete and of an upsert beside it, and checks that each kind of real conflict is still refused.
