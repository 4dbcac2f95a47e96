# Java's second call did not send a commit whose request was lost

- Status: fixed
- Ids: the rest of known-1
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** After `OUTCOME_UNKNOWN`, a second `runTransaction` waited for the first attempt to expire, and then gave `INVALID_REQUEST`.

**Cause.** The function [may not run again](partly-consumed-iterator-after-read.md), and the client had not kept its commit.

**Fix.** The second call sends the kept request again, as Python does. If the attempt's intent has expired, its uploads are void, and the call still gives `INVALID_REQUEST`, with nothing applied.

**Tests.** `OneShotInputTest.resendsTheCommitOfAFunctionThatIsNotRepeatableAfterALostRequest`. The tests of crashes and lost responses in `JavaClientFaultTest` and `test_retry_recipes.py` cover both kinds of function.

**Cost.** A client holds up to 256 transactions with unknown outcomes, without their rows.
