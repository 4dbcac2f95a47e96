# An empty response to a multipart completion counted as a stored object

- Ids: services-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the use of S3 and ZooKeeper

## Symptom
After one `200 OK` with no body, a load above 16 MiB was acknowledged without its object. In a compaction, cleanup then
deleted the inputs, which were the only copy of the rows.

## Cause
S3 sends the status of `CompleteMultipartUpload` before it assembles the object. The Java SDK parses an empty body as a
response without fields, and `ObjectWriter` did not look at the response.

## Fix
A completion without an ETag is a transient failure. Its retry either completes the upload or finds none, and then the
writer compares the stored bytes. The same check covers the upload id of `CreateMultipartUpload` and the `IsTruncated` of a
listing. A response that ends after its headers is retried, and `NoSuchUpload` in the body of a 200 is recognized.

An empty answer to `DeleteObjects` still counts as success, because a quiet delete has no field to check. The orphan scan finds such objects again.

## Failed attempts
None.

## Cost
No request is added on success.

## Tests
`S3FaultTest.doesNotTakeTheStatusOfACompletionAsProof`, `repeatsMultipartRequestsWhoseResponsesAreEmptyOrCut` and
`doesNotTakeAnEmptyResponseForAnEmptyListing` failed without the fix. The reproduction holds.
