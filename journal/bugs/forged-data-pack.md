# Recovery commits a data pack that a client has forged

- Ids: none
- Rank: 3
- Status: open
- Finder: a developer (a model), looking for the mistake behind the [forged pending result](forged-pending-result.md) elsewhere
- Known issue: A client that has object-store credentials for uploads can store a forged data pack under its attempt, which recovery commits without checking its token's dataset rights.

## Symptom
A client stores `0.pack` under its attempt's prefix, sends a commit that takes over 10 s, and disconnects. Recovery commits the change set of that pack.
This was shown through `Committer`, not on real processes.

## Cause
Once an attempt has a fingerprint, `IntentRecovery` takes any data pack under its prefix for the node's. The client's credentials cover that key.

## Fix
The claim of a client's attempt must record a secret in the intent, the node must sign its pack with it, and recovery must discard a pack without that signature.
The same credentials can also replace the data files of every dataset, so a complete fix needs credentials that cover only one attempt.

## Failed attempts
A draft that signs the change set with the owner token of the intent was not finished or tested.

## Cost
None.

## Tests
`ForgedDataPackTest.discardsAnAttemptWhoseDataPackNoNodeHasStored` is expected to fail.
