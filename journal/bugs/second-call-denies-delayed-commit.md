# Python's second call denied a commit that then arrived

- Status: fixed
- Ids: retest-rows-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of transaction functions

**Symptom.** After `OutcomeUnknownError`, a second `run_transaction` raised "has not committed", and the delayed request committed two seconds later.

**Cause.** [The refusal to run a function twice](partly-consumed-iterator-after-read.md) took the state `absent` for final. The Java client opens a new attempt first, which fences the earlier one.

**Fix.** The client keeps such a commit, and the second call sends it again. Until the key is final, every failure is `OutcomeUnknownError`.

**Test.** `test_transaction_resends_its_commit_after_unknown_outcome`.

**Cost.** A client holds copies of up to 16 commits with unknown outcomes. An older one needs `repeatable=True`.
