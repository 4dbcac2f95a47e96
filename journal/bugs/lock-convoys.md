# Queries queue at the scheduler's monitor

- Status: fixed

## Symptom

A cold cluster on 32 cores exceeded the generator's 4,000 queries in flight. Thread dumps showed 400 to 800 queries blocked on the monitor of `SlotScheduler`, whose sections take microseconds.

## Cause

It is the convoy of [the version check](cold-start-backlog-sustains-itself.md), at another monitor. A monitor wakes its waiters one at a time, and a virtual thread
passes through the run queue before it can wake the next.

## Fix

`BargingLock` has no queue: a waiter spins for about 20 µs, and then polls. It guards the scheduler, the memory and cache budgets, the load estimate and compaction's claims.
Its gain was not measured alone. A later dump of an overloaded cluster had no such group of blocked threads.

## Test

`BargingLockTest` requires that a waiter without a carrier delays no other.
