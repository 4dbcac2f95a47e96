# Recovery commits a data pack that a client has forged

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a developer (a model), looking for the mistake behind the [forged pending result](forged-pending-result.md) elsewhere

## Symptom
A client stores `0.pack` under its attempt's prefix, sends a commit that takes over 10 s, and disconnects. Recovery commits the change set of that pack.
This was shown through `Committer`, not on real processes.

## Cause
Once an attempt has a fingerprint, `IntentRecovery` took any data pack under its prefix for the node's. The client's credentials cover that key.

## Fix
The node signs the change set with the intent's owner token: 64 random bits that the open or the claim stores in the catalog, and that no client sees.
Recovery discards a pack without that signature. Every attempt is signed, since the credentials also cover the attempts that nodes open.
An attempt of an earlier release that is still open at the upgrade is discarded; it was never acknowledged.

The signature covers the change set, with its file checksums. Credentials that can overwrite data files remain [a stated limit](../../docs/operations/security.md).

## Failed attempts
Three designs were rejected on paper. Never rolling a client's attempt forward weakens a documented promise. A secret object name is revealed by a listing,
after which the pack can be overwritten. A prefix for nodes alone protects nothing on the bundled store, whose only key has every right.

## Cost
One HMAC over the change set on the writer's node, and 34 bytes.

## Tests
`ForgedDataPackTest.discardsAnAttemptWhoseDataPackNoNodeHasStored`.
