# Python retried a query's late error for two minutes

- Status: fixed
- Ids: sinks-7
- Rank: 3
- Found by: an independent tester (a model), testing the Kafka sink, the Python client and the CLI

**Symptom.** A cast that failed after the first batch ran again until the retry timeout, and was reported as `UNAVAILABLE`.

**Cause.** The node could only close the connection, as a failed node does.

**Fix.** The client sends `Lockstep-Stream-Errors: true`, and the node then ends the body with a line that holds the error. It is opt-in because the line can start inside a batch, which a streaming reader would misread. Python's HTTP client discards trailers.

**Failed attempts.** None.

**Cost.** A new request header. Against an older node, the client retries as before.

**Tests.** `test_reports_error_after_the_first_batch`, `test_retries_only_a_retryable_error_at_the_end_of_a_result`.
