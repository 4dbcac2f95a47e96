# The clients report an applied commit as a definite failure

- Ids: leads-9, clients-15
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A commit's response was lost, and the client's retry got `UNAUTHENTICATED`. Both clients reported that code, although the rows were committed.
In Python, a response that was cut within its headers raised `JSONDecodeError`, and a cut result was not retried.

## Cause

Both clients judged only the last attempt. Python parsed the body outside its retry loop.

## Fix

After an attempt that was sent and got no response or a 5xx status, every error other than the key's outcome is `OUTCOME_UNKNOWN`, with the last failure as its cause.
Python parses within the attempt, and retries an incomplete body. It also refuses a key that HTTP would change, as Java does.

## Failed attempts

None.

## Cost

An `INTERNAL` error of a commit, or invalid input after a 503, is now reported as `OUTCOME_UNKNOWN`.

## Tests

`LockstepClientTest.reportsFailureOnlyIfNoAttemptCanHaveCommitted`, `test_reports_failure_only_if_no_attempt_can_have_committed`, `test_retries_truncated_responses` and
`test_rejects_key_that_http_would_change` failed without the fix. Both reproductions hold.
