# Java runs a transaction function again after it threw an `Error`

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the clients

**Symptom.** A function drained part of an outer iterator, and threw an `OutOfMemoryError`, or a checked exception from Scala or Kotlin. The next call with its key committed only the remaining items.

**Cause.** `runTransaction` remembered a failed key only for a `RuntimeException`.

**Fix.** It remembers it for every `Throwable`, as Python does for `BaseException`.

**Cost.** None.

**Test.** `OneShotInputTest.refusesASecondCallAfterAFunctionHasThrownAnError`.
