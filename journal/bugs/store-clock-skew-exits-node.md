# One store member's wrong clock kept nodes from starting

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), recording histories under clock faults

## Symptom

The clock of one store member of three was 1 h ahead. A starting node exited with `status=403 ... check the store credentials`, in three of three starts.

## Cause

That member refuses requests with `RequestTimeTooSkewed`, which the client retries on another one. The response to a HEAD has no body, so the code was missing and the 403 was final.

## Fix

A HEAD that gets 403 is repeated as a GET on the same endpoint, and the code of that response decides.

## Failed attempts

None. Retrying every 403 without a code would turn a wrong bucket policy into 15 s of retries and a retryable error.

## Cost

One more request after a refused HEAD.

## Tests

`S3FaultTest.retriesAHeadThatIsRefusedForClockSkew` and `reportsTheCodeOfADeniedHead`.
