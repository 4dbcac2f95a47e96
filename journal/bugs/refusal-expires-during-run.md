# A refusal that expired during the next run hid that run's commit

- Ids: clients-6
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A job that restarted 24 h after its refusal read `key#0` as refused, and committed `key#1` after that refusal had expired. A repeat then committed again under `key#0`.

## Cause

The sequencer renewed only refusals that still existed when the later run committed.

## Fix

Before the sequencer tells a client that `key#N` is refused, it publishes that refusal again if its retention has begun, and then repeats the lookup.
So every run starts with at least 24 h left on the refusals before it, and no other instance of the job finds their keys absent meanwhile.
Neither the format nor the protocol changes, so this covers released clients too.

A run can take even longer. Once a call has taken 12 h, both clients read the refusals again before they commit, which renews them,
and start again at run 0 if one has expired. Released clients lack that check.

Writing an absent refusal back when `key#N` commits was rejected: a plain commit of `invoice#7` would make `invoice#6` unusable.

## Failed attempts

None.

## Cost

Reading the refusal of a `key#N` from a sealed run waits for one batch, so it gets `UNAVAILABLE` in a store outage. A refusal that is polled never expires. Not measured.

## Tests

`EarlierRefusalsTest.keepsRefusalsDuringTheRunThatFollowsTheirLookup` failed without the fix. It replaces the expected failure, which demanded that an
unread refusal is written back. `LockstepClientTest.commitsLongRunOnlyWhileEarlierRunIsRefused` and Python's
`test_commits_long_run_only_while_earlier_run_is_refused` cover the clients. With real processes and libfaketime, the job committed twice before the fix, and once after it.
