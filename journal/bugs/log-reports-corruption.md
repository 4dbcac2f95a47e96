# The log reports corruption if a version expires while it is listed

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

With a period of 6 s, `GET /v1/log` on a healthy warehouse got `DATA_CORRUPTED`, "object metadata/... does not exist", 7 times in 10 minutes.

## Cause

The log read the retained versions once and held no lease, so cleanup could delete the oldest ones before a node with a cold cache reached them.

## Fix

After that error, the log reads the retained versions again. If they have changed, it repeats the page, and gives `UNAVAILABLE` after five attempts.
A lease would let a client that polls the log keep every version forever.

## Failed attempts

None.

## Cost

One catalog read after a failure.

## Tests

`ExpiredBaseTest.logOmitsAVersionThatExpiresWhileItIsListed` failed without the fix. `logReportsAMissingObjectOfARetainedVersion` covers real damage.
