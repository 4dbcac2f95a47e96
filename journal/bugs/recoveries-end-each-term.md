# A backlog of recoveries ends each new term

- Status: fixed
- Finder: an independent tester (a model), with `lockstep chaos --seed 2101` on four saturated cores

## Symptom

After a catalog restore under load, commits had no outcome for over 3 minutes. The logs of 802017d4 show twelve epochs in that time. Most ended with a catalog transaction that had no response for 1.5 s, four of them before they accepted a request.

## Cause

A term that ends leaves its attempts to recovery, so each successor inherited several hundred intents. It started up to 1,000 recoveries at once, each with a GET and a catalog transaction of its own.
The root swap waited behind them, timed out, and ended the term. The recoveries of an ended term went on for 10 to 15 s, beside those of its successor.

## Fix

At most 32 recoveries read the store, and 4 discard, at a time. One whose intent was resolved or whose term ended while it waited does nothing. Overdue intents are still discarded in batches.

A transaction without a response still ends the term: it may be applied later, and only a new epoch rules that out.

## Test

`RecoveryBacklogTest` kills a writer with 600 open attempts beside a catalog that takes 20 ms for each transaction. Without the fix, intents were still open after 30 s.
