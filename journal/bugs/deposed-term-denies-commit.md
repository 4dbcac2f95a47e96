# A deposed sequencer reported an applied commit as discarded

- Status: fixed
- Finder: the simulation, in 2 of about 16,000 seeds

## Symptom

A writer got "the attempt was discarded and nothing was applied" for an attempt that had committed.

## Cause

A term lists the open intents after its first swap. If it stalled in between, its successor committed an attempt and deleted the intent.
The old term then had neither the intent nor the outcome, and answered requests until its next heartbeat failed.

## Fix

A term confirms its epoch with a catalog transaction after the listing.

## Tests

`FailoverTest.startsNoTermThatIsDeposedBeforeItListsTheIntents`, in the simulation.
