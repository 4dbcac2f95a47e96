# The retry of a committed PostgreSQL key fails, and is told to use a new key

- Ids: N25, postgres-2, postgres-16, transactions-9
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port, transactions and the known bugs

## Symptom

A client repeated its job under the same key, and got `22023 ... use a new key` or `42P01`. Following the advice wrote twice. It took
one of: a value computed from a query, pgjdbc's Describe on only one attempt, COPY into a table that the job drops, renames or alters,
an error handled with a savepoint, or another commit message.

## Cause

A retry read its own earlier commit and executed nothing, so its client saw other rows, tables and errors than the first time. The
fingerprint covered things that the client does not control: inferred parameter types, a table's columns, and undone statements.

## Fix

- A transaction whose key has committed as version N reads N-1, and executes its writes in a workspace that is never committed
  (`KeyedWrites`). If N-1 is out of reach, it only compares them, and a statement that then fails gets `22L01`.
- `WriteFingerprints` hashes the SQL, parameters and COPY data as sent, for the writes that survive. Lone statements use it too.
  A retry also computes the earlier fingerprints, so keys of earlier releases replay as before, and none can commit again.
- No error for a committed key advises a new key, on any interface. A mismatch after a query has the new state `22L01`.
- A `SELECT` of only `set_config` calls no longer fixes the version, so it can set the key.

The port cannot know whether a transaction will write, so N-1 is used only if its first statement is a write. Using it for a first query
too gave stale reads: see `committed-key-reads-stale.md`. A retry that computes other values from a first query gets `22L01`.

The writes of a replay still report 0 rows, as documented: programs detect a replay by that. So a job that branches on a row count, or
sends the result of `SELECT now()`, gets an error that names the commit.

## Failed attempts

None.

## Cost

A keyed transaction makes one more request to the sequencer, and a keyed lone statement is translated twice, on a snapshot that it opens for that.
A replay takes as long as its first run. None of this was measured. A node of an earlier release cannot match the new fingerprints, and
refuses such a retry.

## Tests

Each method of `RetryTest` failed without the fix. `replaysTheFingerprintsOfEarlierReleases` guards the old outcomes. The four reproductions hold.
