# The Python client's retries commit no rows from a reader

- Ids: clients-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

With a `RecordBatchReader` as `data`, a second `commit` after `OutcomeUnknownError`, or a rerun of `run_transaction`, succeeded without rows. With `Overwrite` it emptied the table.

## Cause

Each call encoded `data` again, and a consumed reader exports a valid stream without batches.

## Fix

`operations.py` remembers each stream source by identity. A reader's encoded rows are kept and sent again. Another source is exported again, since it may have
changed, and raises `ValueError` if it had rows and now has none, or if its last export failed.

The client cannot see a caller's function that wraps an outer generator in a new reader for each run. The manual says so, and it [stays open](rewrapped-iterator-taken-for-empty.md).

## Failed attempts

None.

## Cost

A reader's encoded rows stay in memory as long as the reader. Speed was not measured.

## Tests

`test_sends_rows_of_reader_again_after_unknown_outcome`, `test_rejects_reader_that_failed_in_an_earlier_commit` and `test_exports_other_source_again_unless_it_is_consumed`
in `test_client.py`, and `test_transaction_commits_rows_of_reader_after_conflict` in `test_cluster.py`. Each failed without the fix. The reproduction holds.
