# A signed part had a header that Amazon S3 refuses

- Status: fixed
- Ids: outside-3
- Rank: 3
- Found by: an independent tester (a model), testing the assumptions about other systems and formats

**Symptom.** With Amazon S3 in `store-endpoints`, the Java client could not upload a file above 16 MiB. A proxy with S3's rule showed it; Amazon S3 itself was not run.

**Cause.** Any configured endpoint got the [guards for MinIO](signed-put-copies-on-minio.md), one of which is user metadata.

**Fix.** A part omits that header: MinIO's `api-router.go` routes a request with `partNumber` and `uploadId` before it looks for an archive. Amazon's regional, FIPS, dual-stack and VPC hosts get no guard.

**Failed attempts.** None.

**Cost.** None.

**Test.** `S3RequestSignerTest`.
