# Five times the reference load fails queries after a cold start

- Status: open
- Ids: K29, K31
- Rank: 2
- Found by: the developer (a model), with `bin/measure-capacity`

## Symptom

Two nodes refuse queries for 30 s or more, and commits take seconds. Thousands of requests fail, above all in the first run on a new virtual machine. No answer is wrong.

Ten times the load [collapsed on 903 machines](../ten-times-load.md), and was not repeated there after [the fix for its busiest dataset](busiest-dataset-starves.md). One-core nodes that cannot serve the hottest dataset time out instead of refusing.

## Cause

That load needs about 23 cores, 7 of them for the generator, the store and the catalog, and this kernel leaves about 4 idle even under a backlog. Compilation and page faults exceed the rest.
The backlog then raises ZGC's cost from about 3 cores to 4 or 5, and the generator's by 1 or 2, so it drains slowly. Which objects survive the collections is unknown.

## Fix

None. HTTP commits now [have a start timeout](cold-cluster-starves-pages.md#commits); this load was not repeated with it.

## Failed attempts

[Other collectors and heap sizes](../heap-growth.md#options), and [slots for resumed commits, fewer monitors and compact headers](../heap-growth.md#a-second-attempt).

## Cost

None.

## Tests

No small test can show the collapse, because it needs 32 idle cores. [The wait for a carrier without a timeout](cold-cluster-starves-pages.md), which turns refusals into timeouts, has passing tests for HTTP in `CarrierBacklogTest`, and an expected failure for the PostgreSQL port in `SessionBacklogTest`. The command in [heap growth](../heap-growth.md) exits with 3 when it occurs.
