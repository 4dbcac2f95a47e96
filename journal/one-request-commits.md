# A small commit in one request

## Problem

A commit opened its attempt, waited for the intent's write, encoded its rows and then submitted them: two RPCs and a catalog write in sequence. Every commit must keep its own durable intent.

## Options

| Option | Verdict |
|---|---|
| One intent for a whole epoch | Not adopted, because a commit would have none of its own. |
| One request that is never resent | A network may duplicate it, and a late copy would commit after the writer was told of a refusal. |
| Write a batch's intents at its seal | Fewer catalog transactions, but the PUT would wait for one. |
| **The submit opens the attempt, under an id that the writer chooses** | Chosen. The intent is written while the commit waits for its seal, and the pack's PUT waits for it. |

## Late copies

The sequencer used to choose each id, so a duplicate could never revive an attempt. It now remembers the last 16,384 ids that it has closed or declined. Each response has a ticket: the epoch, and the count of ids so far.
A request with a ticket of another epoch, or from before a forgotten id, opens nothing. Its writer then opens and submits in two requests. No clock is involved.

A writer defers the open only if its last response is under 3 s old, and showed no overload. So an overloaded sequencer still refuses a commit before it is encoded.
A request that must store an object opens its attempt first. One that fails before its submit looks its key up, so a retry still replays.

## Costs

- If the sequencer is lost during that one request, the error is `OUTCOME_UNKNOWN`, where the open would have given `UNAVAILABLE`.
- A retry of a committed request is encoded before it replays.

## Checks

The simulation defers three quarters of its attempts, and checks at each PUT that the intents of its rows were durable. It catches a planted early acknowledgement of an intent.
**It did not catch a sequencer that ignores a ticket's epoch** within 200 seeds, since that needs a refusal, a failover and a late copy of one request. `DeferredAttemptTest` has that sequence.

The first version reported the replay of an outcome of format 1 as a new commit, because such an outcome names no attempt. `StoredDeletesTest` found it.

The gain of this step alone was not measured; [byte-manifests](byte-manifests.md) has the total.
