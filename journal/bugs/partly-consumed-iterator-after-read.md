# A rerun that had read took the next rows of an outer iterator

**Symptom.** A transaction function ran a query, and wrote `iterator.next()`. After a conflict it committed the second item, and never the first.

**Cause.** The client saw a query and a write with other rows, exactly as from a function that increments a counter, and accepted both.

**Fix.** Both clients run the function once more at the earlier version, and refuse unless it gives the earlier writes. See [the decision](../ambiguous-input.md).

**Tests.** `OneShotInputTest.neverTakesTheNextRowsOfAnIteratorAfterARead` and `test_refuses_rerun_that_takes_the_next_item_after_read`.

**Still open.** If the iterator's items repeat, as in 1, 2, 1, the extra run gives the earlier writes by coincidence, and only 2 is committed. A function that has read then behaves
exactly like a counter. With equal items, no run differs at all, so [no client that reruns can detect it](../ambiguous-input.md#why-repeating-items-cannot-be-detected). Both manuals forbid an outer iterator. `OneShotInputTest.refusesRepeatingItemsOfAnIteratorAfterARead` is expected to fail.
