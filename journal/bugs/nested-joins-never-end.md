# A chain of joins never ended, and ignored its timeout

- Status: fixed
- Ids: planner-4
- Rank: 2
- Found by: an independent tester (a model), testing SQL over HTTP

**Symptom.** Fourteen CTEs that each join the previous one with five small tables kept a core busy for good.

**Cause.** `MultiJoinOperator` estimated its largest input once for each other input. With nested joins, that is exponential in the depth.

**Fix.** Each input is estimated once. Forwarding a predicate can still branch where one input has several equal columns, so it now checks the timeout.

**Failed attempts.** None.

**Cost.** None.

**Test.** `NestedJoinTest`.
