# A transaction function lost the items of an outer iterator

- Status: fixed
- Ids: known-1, K1, K2
- Rank: 1
- Found by: an independent tester (a model), testing the known bugs

**Symptom.** A function ran a query, and wrote the next item of the feed ON, OFF, ON, IDLE. After one conflict, every call had succeeded and the table had only OFF and IDLE. A second call after a failed one likewise committed the rest of an iterator.

**Cause.** The Java and Python clients ran every function again after a conflict, and guessed from its writes whether it had consumed input.

**Attempts that failed.** [Five comparisons of runs](../ambiguous-input.md#reruns-of-a-transaction-function). None can tell equal items from a function that always writes the same row.

**Fix.** The comparisons are deleted, with `allowEmptyWrites` and `allowChangedWrites`. A function runs once, and its conflict is raised, unless the caller uses `runRepeatableTransaction` or `repeatable=True`.
A client also remembers the last 10,000 keys whose undeclared function has failed, and does not run it again while the key has no commit.

A call for a committed key still runs its function once, to compare the changes. Without that, a batch that has grown since an unknown outcome would be reported as committed. So a caller that repeats such a call must supply the same input; other input is refused unless its rows are equal.

**Tests.** `OneShotInputTest.takesOneItemOfAnOuterIteratorAndRaisesTheConflict` has distinct, recurring and equal items, and `refusesASecondCallAfterAFunctionHasFailed` the second call. `test_cluster.py` has both for Python.

**Cost.** A program that relies on reruns gets the conflict until it declares its function. A declared function that consumes an outer iterator is no longer checked. A rerun needs no extra run at the earlier version.
