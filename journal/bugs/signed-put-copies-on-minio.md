# On MinIO, an upload's signature could copy and overwrite objects

- Status: fixed before any release
- Finder: the author, trying signed requests on MinIO

## Symptom

A signed, conditional PUT with the added header `x-amz-copy-source` copied any object into the attempt, where the writer could read it, and ignored `If-None-Match`.
With `x-amz-meta-snowball-auto-extract`, it extracted an archive over an existing object.

## Cause

MinIO verifies only the headers that the signature lists. S3 refuses any other `x-amz-` header.

## Fix

Outside Amazon, a PUT's signature covers two copy conditions that contradict each other, and `false` for the extraction.

## Failed attempts

`x-amz-copy-source-if-match: none` alone. The client could give its own object that ETag, with `x-minio-source-etag`, and copy it over another.

## Cost

Three headers per PUT.

## Tests

`MinioContractTest.signedPutNeitherCopiesNorExtracts`, which `bin/test-minio` runs.
