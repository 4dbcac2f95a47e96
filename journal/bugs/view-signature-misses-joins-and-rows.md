# DDL still changed views with joins or rows of values

- Status: fixed
- Ids: retest-answers-1, retest-answers-6
- Rank: 1
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** A total went from 30 to NULL after both tables of a `NATURAL JOIN` gained one column. Under a star over a join, a new column took the name of another. `(a, b) IN (SELECT * FROM t)` compared other columns after they moved, and `PIVOT` grouped by an added column.

**Cause.** In [the comparison of plans](view-changes-meaning-after-ddl.md), the masked columns of two sources had one name. A shortcut skipped the comparison unless the signature had the colliding name, and took `ORDER BY name` for `UNION BY NAME`. `StarPositions` lacked four forms.

**Fix.** Each source has its own mask. Every new or lost column is compared if the view has a join or `unnest`, and one fails a view that can join its source naturally with itself, by two scans or a CTE. A star in `IN`, unpacked `COLUMNS` and a sort by a whole row count as positional, and `PIVOT` without `GROUP BY` needs the same columns.

**Tests.** `ViewSignatureTest.failsIfANewColumnCollidesWithOneThatItDoesNotRecord`, `failsIfColumnsMoveInARowOfValues` and `failsIfANewColumnTakesAnotherOnesNameOrPosition`.

**Cost.** A star over a join fails once two of its sources have gained a column of one name, in whichever order. A view with both a join and `UNION BY NAME` can fail after a harmless column. More views are planned twice more at each binding; not measured.
