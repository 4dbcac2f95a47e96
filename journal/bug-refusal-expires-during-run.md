# A refusal that expires during the next run hides that run's commit

- Ids: clients-6
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: If a job resumes a transaction about 25 hours after a conflict, and that refusal expires while the new run is in progress, a later repeat of the same key commits again.

## Symptom

Not seen on a cluster. By the code, a job that restarts about 25 h after its refusal can read `key#0` as refused, and commit `key#1` after that refusal has expired. A repeat then commits again under `key#0`.

## Cause

The sequencer renews only refusals that still exist when the later run commits.

## Fix

The commit would have to state that it follows refused runs, so that the sequencer can reject it if one is absent and the client starts again at run 0. The key alone cannot say so, since a plain commit may use `invoice#7`.

## Failed attempts

None.

## Cost

The fix needs a new field in the HTTP API and in the sequencer's RPC.

## Tests

`EarlierRefusalsTest.restoresRefusalThatExpiredAfterTheClientReadIt` is expected to fail.
