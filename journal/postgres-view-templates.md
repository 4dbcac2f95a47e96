# Views that PostgreSQL sessions read in their own zone

## Problem

A view stores DuckDB SQL, so that HTTP and other views can read it. That SQL [has one time zone](bugs/postgres-view-keeps-time-zone.md), now [UTC](bugs/view-zone-differs-over-http.md),
and [rounds a quotient to 22 decimals](bugs/postgres-quotient-last-digits.md). Both gave PostgreSQL sessions other values than PostgreSQL, silently.

## Options

| Option | Verdict |
|---|---|
| Refuse a reader in another zone, and a view with a quotient | Not built. JDBC sends the zone of its JVM, and views with `avg` are common, so working dashboards would fail. |
| Store the source text, and translate it for each reader | Not built. PostgreSQL fixes stars, the search path and `timestamptz` literals at creation, and a new translation would not. |
| Give the engine a session zone | Not built. It would enter every request and plan key, and does nothing for quotients. |
| Store a second translation with placeholders | Chosen |

## Design

`CREATE VIEW` is translated three more times: in the session's zone with numeric keys and their scales, and in two zones with clock changes.
If those two are equal after the zone's name is replaced, they are the template for any zone. This needs no list of the rules that use the zone.
If they differ or are refused, a reader in another zone is refused.

A reader gets the template as a subquery only if the view, or a view in it, has a quotient or another zone. Other views in a template are
placeholders too, so `CREATE OR REPLACE` of an inner view takes effect. The template is part of the schema fingerprint that the executing node checks,
so a cached translation does not outlive it.

`SessionInput.TIME_ZONE` looked like the test for a dependency on the zone, but every comparison of two `timestamptz` values sets it.

## Cost

Each table of a query is now in the fingerprint, also if no type of it is needed. Not measured separately.
