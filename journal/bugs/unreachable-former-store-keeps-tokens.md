# A former store that was unreachable during a move keeps its tokens

- Status: open
- Ids: the rest of operator-3 (of the round after release 0.3.0)
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** `catalog restore` on that store accepts the tokens of the time of the move, also those that were revoked later.

**Cause.** `set-store-endpoints` [marks a former store as a copy](former-store-counts-as-warehouse.md) by a write, which an unreachable store misses. The command says to delete its prefix.

**Why it has no fix.** That store is byte for byte the warehouse before the move, whose `catalog restore` must keep its tokens. Refusing the move would prevent it just when the former store has failed.
Retrying the mark in the background would not close it either: the restore can run first, and an abandoned store may never be reachable from the cluster again. Nodes would also keep sending signed requests to a retired address.

**Test.** `AccessLogTest.refusesTheTokensOfAStoreThatWasUnreachableDuringTheMove` is expected to fail.
