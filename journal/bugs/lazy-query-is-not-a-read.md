# A Python transaction lost the reads of lazy queries

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** Two overlapping withdrawals of 80 from 100 both committed, if the function was a generator, or queried while its `RecordBatchReader` was read. 0.3.0 has the same code.

**Cause.** The client copied `snapshot.reads` before it iterated the operations and their streams.

**Fix.** The reads are encoded last. A transaction's snapshot raises `RuntimeError` where it would record its reads in a copy: in a forked process, and after pickling or a deep copy. The Java client stages rows inside the function, and has no such window.

**Failed attempt.** A check of the process id alone. An independent tester (a model) lost reads through a deep copy, and through a worker with the same id in another container.

**Cost.** A function that queries in other processes must use `client.query` and `declare_read`.

**Tests.** `test_transaction_runs_again_if_its_lazy_query_is_outdated`, `test_transaction_refuses_reads_in_a_forked_process` and `test_transaction_refuses_reads_of_a_copied_snapshot`.

**Stored results.** A Python transaction function that was a generator, or that queried while its `RecordBatchReader` was read, in another process or through a deep copy, committed without a check of those reads.
