# A view has another time zone over HTTP than in a UTC session

- Status: fixed
- Ids: known-6, K18
- Rank: 2
- Found by: an independent tester (a model), testing the known bugs

## Symptom

A session in `Asia/Tokyo` created a view that groups by `ts::date`. A session in UTC got one day, and HTTP got two.

## Cause

HTTP reads the view's stored SQL, which was translated in the zone of its creator.

## Fix

The stored SQL is translated in UTC, the zone of HTTP. Literals are still read in the creator's zone. Sessions in other zones read the [template](../postgres-view-templates.md),
which a view with `COLUMNS(...)` now has too. A view of 0.3.0 or earlier keeps its zone over HTTP [until it is created again](upgrade-repairs-no-results.md).

## Test

`ViewTemplateTest.computesInUtcOverHttp`, and the two tests after it.

## Cost

A materialized view that a session outside UTC creates has the partial aggregates of UTC days, so that session's queries by day read rows, unless the view has `AT TIME ZONE`. Not measured.
