# Repeatable reads by time

## Problem

A version gets its time when the sequencer orders it, and becomes visible one PUT later. A read of a
time in between selected the older version, and the same read later the newer one: 13 of 1,929 reads
under faults, up to 3 s in the past. And since version times never decrease, a sequencer whose clock
was two hours ahead spoiled the selector for two hours.

## When is an answer final?

These options were compared by reasoning; none was timed.

| Option | Result |
|---|---|
| Answer only times older than a fixed delay | Rejected. A store outage delays publication without bound, so safety would depend on a clock. |
| The sequencer promises a lower bound for future times, in memory | Rejected. Its successor does not know the promise, and may have a slower clock. |
| The same bound in the catalog, with each heartbeat | Safe, but `catalog restore` loses it, and it needs its own fencing and a second read path. |
| **Answer once a published version is later** | Chosen. It follows from the existing rule that times never decrease, and survives a restore. |

Under ingest the later version arrives by itself. On an idle warehouse the reading node commits an
empty maintenance version, which costs one PUT for each refresh and node.

## Whose clock?

Limiting the step between two versions fails, because an idle warehouse has real gaps of any length.
Requests to the sequencer and its responses now carry the sender's clock, and the sequencer uses the
lower median of up to nine nodes when its own clock is more than a second from it. With two nodes
that is the slower clock, because a slow clock stops doing harm as soon as it is corrected. A
sequencer that has heard from no node for five minutes has only its own clock.
