# `LockstepHttpClient` stored a float from 2^24 in a DECIMAL

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the clients

**Symptom.** `123456789.25f` was stored as 123456792.00, its exact value, although the manual and the other clients refuse it.

**Cause.** The client widened such a float for any column, so the node saw a double below 2^53.

**Fix.** The client refuses it for a DECIMAL. It still stores the exact value in an integer column, and in a column that mixes floats with other numbers after a SQL operation of the commit, whose type it cannot know.

**Failed attempts.** None.

**Cost.** The client reads the table's types for such a float.

**Test.** `HttpOnlyClientTest.refusesLargeFloatForDecimal`.
