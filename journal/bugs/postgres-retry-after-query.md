# A PostgreSQL retry that computes its writes from a first query does not replay

- Status: open
- Ids: K50, N25
- Rank: 3
- Finder: an independent tester (a model), testing the known limits of retries; this is what remains after [the retry fix](postgres-retry-refused.md)
- Known issue: On the PostgreSQL port, the retry of a committed transaction that computes its writes from a first query fails with `22L01`, which names the commit, instead of replaying; nothing is written twice.

## Symptom
A job reads a balance, writes a new one, and commits. Its retry under the same key reads the committed balance, computes another write, and gets `22L01`.

## Cause
Only a first write selects the version before the commit, because the port cannot know whether a transaction that starts with a query will write.

## Fix
The client must say that the transaction is a job, before its first query. `BEGIN READ WRITE` could serve.

## Failed attempts
Selecting that version for any query after `BEGIN` gave [stale reads](committed-key-reads-stale.md), and was undone.

## Cost
None yet.

## Tests
`RetryTest.replaysAWriteThatIsComputedFromAFirstQuery` is an expected failure.
