# A node with a wrong `cluster-secret` is ready if it starts first

- Ids: operator-9
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the operator's tools
- Known issue: After a full stop, a node with a wrong `cluster-secret` becomes ready if it starts first, and keeps the other nodes out until it is stopped.

## Symptom
After a full stop, a node with a wrong secret started first and became the sequencer. Every node with the right secret then waited with `cluster-secret differs`.

## Cause
`StartupChecks` compares the secret only with the last coordinator, and passes if that one is unreachable. Nothing durable records the secret.

## Fix
The catalog must hold a verifier of the secret. Changing the secret then needs a command that replaces the verifier, because a restart with a new secret, which
is how it is changed today, looks exactly like this mistake.

## Failed attempts
None.

## Cost
None yet.

## Tests
`NodeStartTest.doesNotStartFirstWithAnotherSecret` is an expected failure.
