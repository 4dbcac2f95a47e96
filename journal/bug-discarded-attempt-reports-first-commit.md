# Two responses for one key both have `replayed: false`

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the core under faults
- Known issue: If a node pauses during a commit and a retry commits through another node, both responses have `replayed: false`, although the commit is applied once, at the version that both report.

## Symptom

A node was frozen while it executed an `INSERT`. Recovery discarded its attempt, and a retry on another node committed. The
first node woke and answered with the same version and `replayed: false` (2 of 2 runs, and twice in a recorded history).

## Cause

The sequencer answers the submission of a closed attempt with the key's outcome (`IntentTable.answerClosed`), and
`CommitExecution.executeAndSubmit` takes any outcome for its own.

## Fix

The same answer is right after a lost response or a roll-forward, and a later sequencer must tell these cases apart too. So the
stored outcome needs the id of its attempt, or a hash of it.

## Failed attempts

None.

## Cost

The fix would add a field to every stored outcome.

## Tests

`DiscardedAttemptTest.reportsReplayIfAnotherAttemptHasCommitted` is expected to fail.
