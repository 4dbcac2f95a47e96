# Two tests fail when they get little CPU time

- Ids: N32
- Rank: 3
- Status: fixed
- Finder: the developers, in test runs on busy machines

## Symptom

On a twelfth of a core, `CommitTest.losesNoIncrementOfCounterThatManyNodesUpdate` got `OVERLOADED`, and
`WarmUpTest.forwardsQueriesOnStandbyAndAnswersThemAfterwards` saw the joining node answer. Both passed on a fifth of a core.

## Cause

Each test raced a documented timeout. A request that has waited 30 s for its turn gets a retryable refusal, which the first test
did not resend. A warm-up ends the standby after 25 s, which the second test needed to last until its assertions.

## Fix

The counter's clients resend `OVERLOADED` with the same key, but only after 30 s, and the final count is still exact. The standby test holds the standby
itself, and `joinsOnStandbyWhileItWarmsUp` checks that a real warm-up requests one. The other parts of N32, about what `bin/test` runs, are not covered here.

## Failed attempts

None.

## Cost

The counter test no longer fails if 64 increments take more than 30 s.

## Tests

Both failed on a twelfth of a core before the change, and pass there after it.
