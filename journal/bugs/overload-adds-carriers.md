# An overloaded one-core node gets 64 more carrier threads

- Status: fixed

## Symptom

A query node with a quarter of a core, 100 commits/s and 40 queries/s answered six queries in 100 s, and lost its catalog session. Minor collections took 15 to 23 s.

## Cause

[`CarrierWatchdog`](class-initializer-pins-all-carriers.md) took a scheduling delay of 3 s for a deadlock. The node had 90 carrier threads, and the kernel gave each the same share as the collector,
an event loop or the feed. Peers then saw a silent node and dropped its pushes, so queries fetched what the feed should have delivered.

## Fix

The watchdog adds carriers only if the existing ones have used under 20 ms of CPU time in 2 s.

## Test

`CarrierWatchdogTest.addsNoCarrierWhileCarriersUseCpuTime`
