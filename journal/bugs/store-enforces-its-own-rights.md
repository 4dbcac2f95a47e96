# What a store permits, dataset rights cannot forbid

- Status: open for a client's own credentials (K44) and unknown headers; the copy by a signed upload (K43) is fixed
- Ids: K43, K44
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

A store that obeys unsigned `x-amz-` headers let an upload's signature copy or overwrite objects. A client that has its own store credentials
reads every dataset's files, and with a writer's credentials can overwrite them.

## Cause

Both requests go from the client to the store, and no node sees them.

## Fix

A signature cannot state that a header is absent, and signing a neutral value works only for a known store, as [for MinIO](signed-put-copies-on-minio.md).
But a node can find out. Before its first signature of a PUT, `CopyCheckingSigner` sends one with an unsigned `x-amz-copy-source`, between two objects under `probes/`.
If the store copies, the node signs no upload. A header that only one vendor knows cannot be tried. Nothing ran on Amazon S3, which documents that it refuses unsigned `x-amz-` headers.

None is possible for credentials. A store's policy can limit them only by key. Packs hold the files of several datasets, and clones share files, so no prefix matches a dataset.
Clients need no credentials: by default a node signs each request. [Iceberg](../../docs/iceberg.md#credentials-and-dataset-rights) states the limit.

## Cost

Up to four store requests before a node's first signed upload. On a store that copies, a client needs credentials or sends its rows to a node.

## Tests

`CopyCheckingSignerTest`, against a mock of such a store. `SignedRequestTest.hidesOtherFilesFromAWriterWithOwnCredentials` is expected to fail.
