# Five times the reference load fails queries after a cold start

- Rank: 2
- Status: open
- Finder: the developer (a model), with `bin/measure-capacity`
- Known issue: On 32 cores, five times the reference load from a cold start usually collapses: commits take many seconds, and queries time out.

## Symptom

Two nodes refuse queries for 30 s or more, and commits take seconds. Thousands of requests fail, above all in the first run on a new virtual machine. No answer is wrong.

## Cause

That load needs about 23 cores, 7 of them for the generator, the store and the catalog, and this kernel leaves about 4 idle even under a backlog. Compilation and page faults exceed the rest.
The backlog then raises ZGC's cost from about 3 cores to 4 or 5, and the generator's by 1 or 2, so it drains slowly. Which objects survive the collections is unknown.

## Fix

None.

## Failed attempts

[Other collectors and heap sizes](../heap-growth.md#options), and [slots for resumed commits, fewer monitors and compact headers](../heap-growth.md#a-second-attempt).

## Cost

None.

## Tests

None is automated, because it needs 32 idle cores. The command in [heap growth](../heap-growth.md) exits with 3 when it occurs.
