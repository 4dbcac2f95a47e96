# In Python, an error response that was cut within its headers gave `INTERNAL`

- Status: fixed
- Ids: sinks-8
- Rank: 3
- Found by: an independent tester (a model), testing the Kafka sink, the Python client and the CLI

**Symptom.** A connection closed after the status line of a 409, and the caller got `INTERNAL` instead of `ConflictError`.

**Cause.** `http.client` takes the end of the connection for the end of the headers.

**Fix.** An error without a body, a length or chunks is a failed connection, and is retried.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_retries_error_response_that_is_cut_within_its_headers`.
