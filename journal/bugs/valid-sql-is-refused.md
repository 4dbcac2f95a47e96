# SQL that release 0.2.0 accepted is refused

- Status: open for JSON values; fixed for quotients
- Ids: K63
- Rank: 3
- Found by: a model, reading the changelog

## Symptom

Ordering JSON values is `INVALID_SQL`. On the PostgreSQL port, dividing a quotient after `DISTINCT`, and a quotient in `CREATE TABLE AS`, were `0A000`. Each error says what to write.

## Cause

Release 0.2.0 answered these wrongly: it ordered numbers as text, and lost digits. The refusals replaced those answers.

## Fix

A subquery with `DISTINCT` passes the scale beside the key, as `DISTINCT ON` all its outputs. Of equal numbers it keeps any one, as PostgreSQL does.

`CREATE TABLE AS` stores a quotient as `numeric(37,24)`, which holds those from 1e-8 to below 1e13, and fails for a value that this would change. The column has no scale for each row, so an inexact quotient of it is refused.

JSON values need a sort key, which was not attempted.

## Test

`NumericLimitsTest.dividesAQuotientAfterDistinct` and `storesAQuotientInANewTable` failed without the fix. `JsonComparisonTest.ordersNumbersByTheirValues` is expected to fail.
