# Two nodes on a backup confirmed each other's store

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

After a full stop, a standby and a writer with an outdated backup's endpoint started first. Once a correct node was the sequencer, the writer
acknowledged a commit whose file was only in the backup.

## Cause

`SharedStoreCheck` accepted the answer of any holder of the lease, and the standby held it although it could not start a term.
It also skipped the check for a second after a peer had rejected the method, as one that is starting does.

## Fix

Only a node with a running term answers the check. A rejection is no longer remembered.

## Failed attempts

None.

## Cost

One more RPC and HEAD per comparison. Beside a sequencer of an earlier release, one more RPC per request and no more store writes. Not measured.

## Tests

`SharedStoreCheckTest.sendsNoRequestToSequencerAfterContactWithStandbyOnSameCopy`, which fails without the fix, and `skipsCheckOnlyWhileSequencerLacksMethod`.
With real processes, the commit was lost in two of two runs before the fix; after it, the writer stops.
