# Pins and Iceberg's config request failed while the store refused writes

- Status: fixed
- Ids: atkbackup-1
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backup and pins

**Symptom.** With a full bucket, `POST /v1/pins` and `GET /iceberg/v1/config` of a tag or version gave 500, so no Iceberg reader could attach one. No release had this bug.

**Cause.** Both create a pin, which had to [store its copy](old-catalog-loses-pins.md) before its answer.

**Fix.** A failed PUT no longer fails the pin. The catalog has it, and the collector stores it with those of reads once the store accepts writes.

**Failed attempts.** None.

**Cost.** Until then, a catalog that restarts from old disks can lose that pin. If the store does not answer, the pin waits for the PUT's timeout of 15 s.

**Test.** `RetentionTest.pinsWhileTheStoreRefusesWritesAndStoresThePinLater` failed without the fix.
