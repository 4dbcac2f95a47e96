# Beside other tenants, a session never reaches its limit of prepared statements

- Status: fixed
- Rank: 3
- Found by: the developers, in `lockstep chaos --duration 15m --seed 58`

**Symptom.** The fault `many-prepared-statements` waited five minutes for `54000`, so the run failed. Its other 18 checks had no violation.

**Cause.** Since `e8054efe`, a tenant's sessions leave a third of their memory to other active tenants. On a 1 GiB node, one session got `54000` after 2,199 statements of 61 KB when alone, and `53000` after 1,466 beside another token.
That error says to retry later and names a quarter of the heap, but a retry fails for as long as another tenant is active, which in a chaos run is always.

**Fix.** A refused session that needs more than half of the sessions' memory gets `54000`, since only its own `DEALLOCATE` can be expected to help. A smaller one gets `53000`, which now names the sessions' memory. The shares are unchanged.

A short `COMMIT`, `ROLLBACK`, `DEALLOCATE` or other cleanup [is admitted](short-prepared-statements-fill-heap.md) when that memory is full.

**Failed attempts.** An independent tester (a model) found that the extended protocol refused the very `DEALLOCATE` that the error asked for. A threshold at the tenant's two thirds was rejected without a run: any statement of another session lowers the point of refusal below it.

**Cost.** Such a session no longer gets a retryable error, although a retry could succeed once all other tenants are idle.

**Tests.** `MemoryBudgetTest.asksOnlyTheLargestSessionToDeallocateBesideOtherTenants`, `SessionResourceTest.endsTransactionsAndDeallocatesWhileSessionMemoryIsFull`, and `lockstep chaos --faults many-prepared-statements`.
