# Savepoints and prepared statements escape the memory budget

- Status: fixed
- Ids: tenants-3, tenants-7
- Rank: 2
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A session that bound a large parameter, set a savepoint and closed the portal, 500 times, ended its node. Forty idle sessions with 7 MB of statements each made the node refuse others' queries and commits.

## Cause

A savepoint referenced closed portals and old settings, which no lease covered. The limit of an eighth of the heap for sessions counted only large leases, and they had no tenant.

## Fix

A savepoint keeps the number of the last portal instead of the portals, and reserves its settings in the session's lease. All session leases count toward the eighth,
and a tenant's leave a third of it to other active tenants.

## Cost

Sessions that together keep more than an eighth of the heap get `53000` for further statements, portals and savepoints. The first 64 KiB of a session are never refused.

## Tests

`SessionResourceTest.reservesTheSettingsThatSavepointsKeep`, `NamedObjectsTest.keepsNoClosedPortalForASavepoint` and `MemoryBudgetTest.limitsSmallSessionLeasesAndLeavesAThirdToOtherTenants`.
