# DDL silently changes the meaning of a view

- Status: fixed
- Ids: derived-2, derived-3, derived-6, review-5, pgwire-2
- Rank: 1
- Found by: independent testers (models), testing materialized views, the PostgreSQL port and the changes of release 0.3.0

## Symptom

- A view from the PostgreSQL port gave 10 for 10.49 after its integer column became a `numeric`: by a replaced table or inner view, a clone, a restore, `DROP SCHEMA` or DDL over HTTP.
- A view with `event_time::DATE AS day ... WHERE day >= ...` lost its rows when a load added a column `day`.
- A view with `FROM events e(customer, remark, price)` summed the next column after a `DROP COLUMN`.

## Cause

A view is text that is bound again at each version. A translation has casts for the types of its creation, a column takes precedence over an alias,
and a list of aliases applies by position. Each guard listed the DDL that it knew, and that of materialized views saw only the columns that the plan had kept.

## Fix

A view stores a `ViewSignature`: the columns of its sources at its creation. The binder, which every reader passes, compares it in `ViewColumns`,
and the signature is part of the plan cache's key.

A name in the text can belong to another table, so a difference alone does not fail the view. DuckDB plans it twice, over stubs that have both the old and the new
columns, and in which one set or the other has names that no statement can write. The plans are equal only if the view refers to neither set.
Positions are judged by syntax (`StarPositions`).

After a change of a table, its materialized views are bound, and the change is refused if one fails.

Views of earlier releases have no signature. DDL gives them one, in its own commit, before it first changes something that they read directly or through other views (`UnsignedViews`).
Refusing that DDL instead would have stopped programs that drop and create a table under a view. Damage from DDL before the upgrade cannot be detected.

Hiding new columns from a view would keep it working, as in PostgreSQL. It was not built, because templates of the PostgreSQL port reach the binder as plain subqueries.

## Test

`ViewSignatureTest` applies 15 kinds of DDL on either port to seeded mixes of new, old and materialized views, and compares each with a query without aliases or positions.
It also lists changes that a view must survive. Both seeds fail on release 0.3.0.

## Cost

- Format: the required feature `VIEW_SIGNATURES`. `CREATE VIEW`, and DDL under an old view, are refused while a node of 0.3.0 is registered, and 0.3.0 cannot open the warehouse afterwards.
- A commit that drops, renames or replaces a table or view, or changes columns, lists the relations of all datasets once. Not measured.
- A load that adds a column which collides with a materialized view's alias is refused.
- Some harmless changes fail a view: widening a column under a translated view, or under an old view with a quoted name, and dropping an inner column from all operands of a union of stars.
- While a harmless difference exists, each binding of the view plans it twice more. Not measured.
