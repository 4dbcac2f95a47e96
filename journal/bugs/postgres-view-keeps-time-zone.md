# A view keeps the TimeZone of its creation

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing `1439f83f`

## Symptom

A view with `ts::date` or `date_trunc('day', ts)` that was created in UTC gave a session in Tokyo the totals of UTC days. PostgreSQL uses the reader's zone.

## Cause

The view stored only its translation, which has the zone as a constant.

## Fix

The view also stores a [template](../postgres-view-templates.md). A view of an earlier release has none, and must be created again.

## Failed attempts

The first fix still parsed `'2026-03-01'::text::timestamptz` at creation. PostgreSQL does that only for an untyped literal.

## Cost

None.

## Tests

`ViewTemplateTest`, and the last cases of `transactions.sql`. `DialectTest` asserted the old result.
