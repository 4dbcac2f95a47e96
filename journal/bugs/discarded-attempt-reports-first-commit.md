# Two responses for one key both have `replayed: false`

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

A node was frozen while it executed an `INSERT`. Recovery discarded its attempt, and a retry on another node committed. The
first node woke and answered with the same version and `replayed: false` (2 of 2 runs, and twice in a recorded history).

## Cause

The sequencer answers the submission of a closed attempt with the key's outcome (`IntentTable.answerClosed`), and
`CommitExecution.executeAndSubmit` takes any outcome for its own.

## Fix

A stored outcome has a 32-bit hash of its attempt's id, so any later sequencer's answer tells a lost response or a roll-forward from
another attempt's commit. `Committer.submit` marks the attempt as superseded if the hashes differ, and the response is then a replay.

## Failed attempts

None.

## Cost

Five bytes for each outcome, in an optional field. An outcome of an earlier release has none, and counts as the submitter's own.

## Tests

`DiscardedAttemptTest.reportsReplayIfAnotherAttemptHasCommitted` failed without the fix. The case was not repeated on separate processes.
