# A dashboard's panels silently read different versions

- Status: fixed
- Ids: K12
- Rank: 2
- Found by: a model, reading the manual

## Symptom

The [recipes](../dashboard-recipes.md) could lose their selector without an error:

- A tool that sent `SET LOCAL lockstep.version` apart from its query got a warning, and then the latest version.
- With Superset's data cache or asynchronous queries, charts showed other versions. With a URI without a database name, the hook did nothing.

## Fix

`SET LOCAL` of a version selector outside a transaction fails with `25P01`. The hook fails each query under those two settings, and recognizes that URI.

## What Lockstep cannot tell

A panel without a selector is the same bytes as any lone query, on a connection that the pool shares with other dashboards.

Superset's requests name no refresh. After a pause, the request of a chart on another tab, which should read the old version, equals the first request
of a new refresh, which should not. The manual states both limits. Grafana itself has still not been run.

## Test

`TransactionStateTest.refusesALocalSelectorWithoutATransaction` and `test_refuses_setting_that_mixes_versions`.

## Cost

Superset cannot query Lockstep while either setting is on. The hook's change was tested in a Flask application, and not in Superset.
