# The conflict check of many random keys reads every change since its base

- Status: open
- Ids: K58
- Rank: 3
- Found by: the developers (models), in reviews and measurements

**Symptom.** An upsert of over 256 random keys with an old base is slow. Its work, and above 16,384 keys its requests for data files, grow with the commits to its table since then, although a commit's cost should be logarithmic.

**Cause.** Bounds of random keys always overlap, and [hashes of that many keys collide](../conflict-index.md#what-remains-linear), so the writer's node compares the files.

**Fix.** None was attempted. It needs an exact index of the keys of recent commits, which is a new stored structure.

**Test.** `ConflictLimitTest.checksAnOldBaseOfRandomKeysWithFewerRequestsThanChanges` is expected to fail.
