# Reads during an outage of the catalog

## Problem

Without a majority of the catalog's members, no latest read was answered, although the replicas had all data. `/ready` was a latest read, so a balancer also dropped every node.
Issued tokens stopped working after 30 s, and a tenant's token at once, because its policies come from the latest version.

## Design

The limit travels in the caller's `Grants`, so forwarded pages, fragments and PostgreSQL transactions carry it without a field of their own. The node that opens a version applies it.

| Option | Decision |
|---|---|
| The entry node confirms the version first, and forwards a leased one | No: a healthy read would lose its speculation, and a tenant's replica would still look up the policies |
| Fall back after the read has failed | Not alone: the witnesses are retried for 5 s, so every read of the outage would take that long |
| **One probe per node, which repeats until it succeeds** | Chosen. After 0.5 s, reads that allow staleness stop waiting. The probe also runs each second, so an idle node enters an outage with a recent version |

A stale read writes no pin. If its node is merely cut off and the version expires, the read finds an object missing and fails; objects are immutable, so it cannot be wrong.

**A timestamp is not relaxed.** Two nodes can have different stale versions, and would give two panels with one timestamp different totals. So the Superset recipe survives an outage of the store, but not one of the catalog.

## Tokens

The store has the access log, so a node without the catalog lists that instead. Two cases needed more:

- A revocation that the store has refused is only in the catalog. So the store counts only if it accepts a write from this node; other nodes can then store that revocation too.
- The first version accepted a store that lacked an entry which the catalog had already named. An existing test caught it.

## Readiness

A node that cannot confirm the version asks six peers, two of each zone. It stays ready if none can, and at least half answer.
Without the second condition, a zone that is cut off from the others would stay behind the balancer.

## Measurements

With 15 processes on three cores and 23 queries a second, two of three catalog members were lost for 120 s. All 751 queries that allowed staleness were answered, with a p99 of 49 ms.
Of 109 reads of a fixed version without the option, 9 failed. Reads of the current timestamp failed, because the option does not apply to them.
