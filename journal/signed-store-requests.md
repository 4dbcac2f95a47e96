# Clients without store credentials

## Problem

The Java client and Iceberg readers had store credentials of their own. Keys are not grouped by dataset, so those read every dataset,
and a writer's could overwrite any data file.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Nodes proxy the bytes | Bulk loads and Spark scans would take the network and cores of dashboards. |
| Temporary credentials with a session policy | Needs STS, which the bundled store and many others lack. A policy has 2 KiB, so it cannot list the files that an export references in place. |
| Presigned URLs | Iceberg's readers take keys from manifests, not URLs. The Java client would need a second upload path with its own retries, hedging and multipart uploads. |
| **Remote signing** | The client sends a request's head to a node, and gets the signature's headers. Iceberg specifies it, the Java client keeps its S3 client, and the store needs no change. |

## What a signature covers

`StoreRequest` is an allowlist that both endpoints share.

| Hazard | Rule |
|---|---|
| An overwrite | A PUT or a completion needs `If-None-Match: *`, which is signed. |
| A copy from another key, an ACL, a retention date | Those headers are never signed, and S3 refuses an unsigned `x-amz-` header. |
| A store ignores `?uploadId=` and deletes the object | Parameters need well-formed values. |
| The host names another bucket | Only the configured endpoints, or Amazon's exact names for the bucket. The region `s3-us-west-2` would have formed another bucket's legacy name. |
| A forged `0.pack`, or a stored pending result | Only names that a stager generates. |
| Another dataset's bytes in a pack; deleted rows | An export's manifests are the allowlist, and list neither. A node caches 8 bytes per file. |
| A task keeps a dead driver's attempt open | Signing reads the intent from the catalog, and does not renew it. The sequencer gets no request. |

`Range` is not signed, because Iceberg's Java client reuses a signature for 30 s by method and URI. PyIceberg appends the returned headers to its own,
so the response has only new ones. It signs remotely only through `s3fs`, which its user selects. At first the catalog did, which broke every reader without that package.

PyIceberg also registers its signer on an `S3FileSystem` that fsspec shares among tables and threads. A request can then leave unsigned, or ask another table's endpoint,
and gets 403. One run in three failed so. The catalog cannot turn that cache off, so the manual's example does.

## A wrong guess

The first version relied on the store to refuse unsigned `x-amz-` headers, as S3 documents and the bundled store does. MinIO 2025-01-20
[obeys them](bugs/signed-put-copies-on-minio.md). Another S3-compatible store may have extensions of its own; none was tried.

## Cost

One request to a node for each store request, and for an upload one catalog read. Neither was timed. Nothing was run against Amazon S3.
