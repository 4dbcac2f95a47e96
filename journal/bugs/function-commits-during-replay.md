# A Java transaction function that called `commit()` committed again on each retry

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The first call committed and threw. Each repeat added the rows again, and reported a replay. 0.3.0 does the same.

**Cause.** A replay runs the function in a real transaction under a random key, which the function could commit.

**Fix.** `commit()` throws before it sends anything, on every transaction that a function is given. A Python function gets no such object.

**Failed attempts.** None.

**Cost.** Such a function no longer commits before it throws.

**Test.** `OneShotInputTest.commitsNothingFromAFunctionThatCallsCommit`.

**Stored results.** A Java transaction function that called `commit()` committed again in each repeated call. `lockstep log` shows those commits with keys that start with `replay-`.
