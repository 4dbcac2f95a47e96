# What a store permits, dataset rights cannot forbid

- Status: open
- Ids: K43, K44
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

A store that obeys unsigned `x-amz-` headers lets an upload's signature copy or overwrite objects. A client that has its own store credentials
reads every dataset's files, and with a writer's credentials can overwrite them.

## Cause

Both requests go from the client to the store, and no node sees them.

## Fix

None is possible in Lockstep. A signature covers the headers that it lists, and cannot state that another is absent. Signing a neutral value works only for a known header of a known store,
as [for MinIO](signed-put-copies-on-minio.md). S3 documents that it refuses unsigned `x-amz-` headers, and the bundled store does so; nothing ran on Amazon S3.

A store's policy can limit credentials only by key. Packs hold the files of several datasets, and clones share files, so no prefix matches a dataset.
Clients need no credentials: by default a node signs each request. [Security](../../docs/security.md#tokens) and [Iceberg](../../docs/iceberg.md#credentials-and-dataset-rights) state both limits.

## Tests

None, because the outcome depends only on the store. `SignedRequestTest` and `MinioContractTest` cover the signatures on the two stores.
