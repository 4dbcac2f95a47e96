# PyIceberg's reads fail with 403 unless fsspec's cache is off

- Status: limit
- Ids: K65
- Rank: 3
- Found by: a model, reading the manual's caveats

**Symptom.** One run in three fails with 403. No result is wrong.

**Cause.** In PyIceberg 0.11.1, each thread unregisters and registers its signer on an `S3FileSystem`. fsspec 2026.9 shares that instance among threads, so a request can leave unsigned.

**Why no fix is possible.** PyIceberg passes no catalog property to fsspec's `skip_instance_cache`. Properties that differ by table would separate tables, but not the threads of one scan. The unsigned request never reaches a node.

**Manual.** The [example](../../docs/guides/iceberg.md) turns the cache off.
