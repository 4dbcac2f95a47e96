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
None is possible with these messages. Up to its first result, the retry sends exactly what a reader with the same key sends, and that reader must see the commit.
After that result, its writes differ from the committed ones, as those of another job that reuses the key do, so accepting them would be a false replay.
The client would have to mark the transaction as a job before its first query, which is a new setting. `BEGIN READ WRITE` cannot serve, since a reader may send it too.

## Failed attempts
Selecting that version for any query after `BEGIN` gave [stale reads](committed-key-reads-stale.md), and was undone.

## Cost
None yet.

## Tests
`RetryTest.replaysAWriteThatIsComputedFromAFirstQuery` is an expected failure.
