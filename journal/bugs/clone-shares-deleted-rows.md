# A delete in a clone removed rows from its source

- Status: fixed before any release
- Found by: an independent tester (a model), by reading the change

**Symptom.** After `CREATE TABLE c CLONE t`, a delete and a query of `c`, and any later commit to `t`, `t` had 240,600 rows instead of 270,000. With `CREATE TABLE c AS FROM t`, both were right. Compaction reads through the same cache, so it could have stored the loss.

**Cause.** A segment caches its deleted rows by entry id and content version, and segments are cached by table id. Decoded nodes of the file index were cached by their reference alone, and their entries hold the segments of the table that read the node first.
That was safe until a clone shared its source's index, with the same entry ids.

**Fix.** The key of a decoded node includes the table id.

**Test.** `SharedIndexTest.keepsTheDeletesOfACloneAndItsSourceApart`. The other tests of shared indexes had files of one row, whose bounds decide every delete.
