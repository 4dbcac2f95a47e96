# A catalog on an old disk loses its latest pins

- Status: open
- Ids: the rest of operator-1 (of the round after release 0.3.0)
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** The whole catalog restarts from disks that have every commit, but not the last pin. The pinned version can expire before the pin's period ends, and its reader gets `VERSION_EXPIRED`.

**Cause.** A pin changes only the catalog, so no [comparison with the store](old-catalog-loses-tags.md) reveals its loss.

**Why it is not fixed.** Each pin, also that of every read of an older version, would need a PUT. Restarting every version's period at each new catalog connection instead would stop expiry while nodes reconnect. Neither was built. A tag survives this fault.

**Test.** `RetentionTest.keepsAPinThatAnOldCatalogLacks` is expected to fail.
