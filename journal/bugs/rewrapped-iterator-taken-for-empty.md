# A rerun commits no rows from an outer iterator that it wraps anew

- Ids: clients-1, clients-2
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

The first run consumed the iterator, and got a conflict. The second run overwrote the table with no rows, and succeeded. So did a second call after an unknown outcome.

## Cause

Both clients recognized a consumed source by its identity, and each run passes a new object.

## Fix

Each client remembers which writes of a key had rows, until the key commits. A later run, also of a later call, is refused if such a write has no rows. It is also refused if it omits the write without having read anything, as a loop over consumed batches does. `allowEmptyWrites` and `allow_empty_writes` state that the input is really empty. In Python, a table that `snapshot.query` returned needs no such call, and `commit` checks empty writes too.

No client can see inside the function. One that reads and then omits a write is taken to have found its work done, and one that gets other rows from its iterator is taken to want them. The manuals still say to open the input in each run.

## Failed attempts

The first Python version also checked replays, which hid `IDEMPOTENCY_KEY_REUSED`, and refused a job whose table name had been corrected.

## Cost

A correct rerun that passes an empty batch now needs the call. A client keeps the write names of up to 10,000 keys that have not committed.

## Tests

`OneShotInputTest.neverTakesAnIteratorThatEachRunWrapsForEmpty`, `refusesRerunThatOmitsAWriteWithoutHavingRead` and `refusesIteratorWrappedAgainAfterAnUnknownOutcome` failed without the fix, as did `test_never_takes_iterator_that_each_run_wraps_for_empty`, `test_refuses_rerun_that_omits_a_write_without_having_read` and `test_rejects_iterator_wrapped_again_after_unknown_outcome`.

This fix [refused some correct reruns](emptied-query-fails-rerun.md), and [missed functions that read](consumed-iterator-after-read.md). A [stricter rule](../ambiguous-input.md) has replaced it.

That check of reruns has since been [replaced by a declaration](partly-consumed-iterator-after-read.md).
