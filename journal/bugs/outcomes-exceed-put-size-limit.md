# Commits stop when the merged outcomes exceed a limit on the PUT size

- Status: open
- Ids: the remainder of history-3
- Rank: 2
- Found by: a developer (a model), while fixing [the limit's effect on batches](put-size-limit-ends-every-term.md)

**Symptom.** If the store or a proxy refuses PUTs of a few MiB from all nodes, every commit can get `LIMIT_EXCEEDED` until the operator raises the limit. Nothing is lost.
A read of a recent timestamp, which needs an empty commit, gets the same error (hist-3, by an independent tester, a model).

**Cause.** One pack holds a merge of the recent outcomes: those of up to an hour, and about 65,536 at most. Once that merge is due, every pack with an outcome contains it.

**Why it is open.** A run must be one node tree of one pack, and `OutcomeIndex` and the renewal of refusals assume that a run takes all recent outcomes. Postponing the run would let them fill the heap instead.
Runs of only the oldest outcomes would change the code that prevents a second commit of a key, and were not built. Such a store also refuses the parts of ordinary uploads, which have at least 16 MiB.

**Test.** `PutSizeLimitTest.commitsWhenTheMergedOutcomesExceedTheLimit` is expected to fail.
