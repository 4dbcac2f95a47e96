# The conflict check of many random keys reads every change since its base

- Status: open
- Ids: K58
- Rank: 3
- Found by: the developers (models), in reviews and measurements

**Symptom.** An upsert of over 256 random keys with an old base is slow. Its work, and above 16,384 keys its requests for data files, grow with the commits to its table since then, although a commit's cost should be logarithmic.

**Cause.** Bounds of random keys always overlap, and [hashes of that many keys collide](../conflict-index.md#what-remains-linear), so the writer's node compares the files.

**Failed attempt.** With `KeyHashes.MAX_COUNT` at 32,768, the test's upserts of 20,000 keys store hashes, and its check takes 12 requests for 32 changes, which passes. That is no fix, and was reverted. The check still loads every change, two such sets collide with a probability of 9%, and larger upserts are as before. Earlier releases also refuse to parse that many hashes.

A fix needs an exact index of the keys of recent commits. That is a new stored structure, and was not built.

**Test.** `ConflictLimitTest.checksAnOldBaseOfRandomKeysWithFewerRequestsThanChanges` is expected to fail.
