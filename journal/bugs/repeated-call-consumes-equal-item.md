# A repeated call for a committed key consumes an equal item of an outer iterator

- Status: open
- Ids: the rest of known-1
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A transaction function writes the next item of an iterator that it did not open. A second call with the committed key takes another item. If that equals the first, the call reports a replay, and the item is never stored. An item that differs gives `IDEMPOTENCY_KEY_REUSED`.

**Cause.** The Java and Python clients run the function to compare its changes with the committed ones.

**Why it has no fix.** The client sees the same calls and rows from a function that reads one list twice, and that retry must replay, so the call cannot fail. If it did not run the function, it would report a batch that has grown as committed, which loses more rows. Callers take their items before the call.

**Test.** `OneShotInputTest.losesNoEqualItemOfAnOuterIteratorInARepeatedCall` is expected to fail.
