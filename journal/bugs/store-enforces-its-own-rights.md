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
Clients need no credentials: by default a node signs each request. [Iceberg](../../docs/guides/iceberg.md#credentials-and-dataset-rights) states the limit.

## A bug in the first fix

history-5, rank 3. Found by: an independent tester (a model), testing the core.

Every 4xx but 429 counted as a refusal of the header, so one `400 RequestTimeout` disabled the check until the node restarted. So did a copy that failed late, with status 200, and a bucket policy that demands encryption headers.
A refusal now counts only if the same PUT without the header then succeeds, and a second copy is refused with the same status. Otherwise the signature gets `UNAVAILABLE`, and the next one repeats the check.
Each PUT has its own key, and names the configured KMS key. A list of transient error codes was rejected, because it cannot be complete for an unknown store.

## A gap in the second fix

atkcore-5, rank 3. Found by: an independent tester (a model), testing the fixes of the core, with a mock.

The check looked for the copy as soon as status 200 arrived, which a store may send before it copies. It now reads such a response to its end, and status 200 without an object gets `UNAVAILABLE`.
Tests: `CopyCheckingSignerTest.signsNoUploadForAStoreThatSendsItsStatusBeforeItCopies` and `takesNoStatus200WithoutAnObjectForARefusal`.

## Cost

Up to 11 store requests before a node's first signed upload. On a store that copies, a client needs credentials or sends its rows to a node.

## Tests

`CopyCheckingSignerTest`, against a mock of such a store. `SignedRequestTest.hidesOtherFilesFromAWriterWithOwnCredentials` is expected to fail.
