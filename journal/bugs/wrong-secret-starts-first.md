# A node with a wrong `cluster-secret` is ready if it starts first

- Ids: operator-9
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
After a full stop, a node with a wrong secret started first and became the sequencer. Every node with the right secret then waited with `cluster-secret differs`.

## Cause
`StartupChecks` compares the secret only with the last coordinator, and passes if that one is unreachable. Nothing durable records the secret.

## Fix

The first node records a hash of its secret in the catalog (`SecretVerifier`), and a node with another secret waits, as it does beside a running
cluster. A restart with a new secret looks exactly like the mistake, so a change now needs `lockstep catalog set-cluster-secret`.
A new, restored or just upgraded catalog has no hash, and takes the secret of its first node.

## Failed attempts

None.

## Cost

One catalog read at each start, and one more step to change the secret.

## Tests

`NodeStartTest.doesNotStartFirstWithAnotherSecret` failed without the fix. `CatalogRestoreCommandTest.startsANodeWithANewClusterSecretOnlyAfterItIsSet`
covers the command. The reproduction holds.
