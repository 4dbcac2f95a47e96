# A view that reads a star by position failed after `RENAME COLUMN`

- Status: fixed
- Ids: the rest of retest-answers-2
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `CREATE VIEW v(p, q) AS SELECT * FROM t` failed after a column of `t` was renamed, until it was created again. Release 0.3.0 answered.

**Cause.** [A signature](view-changes-meaning-after-ddl.md) had only names and types, so a rename looked like another column in that position.

**Fix.** The signature of a table that is read by position also has its table id and column ids. A position with the same ids holds the same column. The checks for a captured name still apply.

**Cost.** Two optional fields. A node or a signature without them refuses the view as before, so they need no feature. The columns of an inner view have no ids, so a rename that reaches the view through one still makes it fail, as the manual says.

**Tests.** `ViewSignatureTest.followsARenamedColumnThatItReadsByPosition` failed without the fix. `doesNotTakeAnotherColumnForARenamedOne` and `failsIfARenamedColumnCapturesAnAlias` check the refusals.

**A regression of this fix** (atksql-3, rank 2; found by an independent tester, a model). `CREATE VIEW v(tax, gross) AS SELECT COLUMNS('^eur_') FROM t` returned other columns after `net` was renamed to `eur_net`: the ids were in place, but the pattern selects by name.
The next fix recorded ids only for plain stars, and ignored an id if the text had the column's old name. That refused views that 0.3.0 answers rightly, such as `sum(n)` over a union of two stars after the second table's `n` is renamed.

**The final fix.** DuckDB binds the view once with the old names of the kept columns and once with the current ones. A plan refers to columns by position, so the view means the same if the two are equal apart from their aliases. That replaces both rules, and costs two plans for each shape after a rename.
`followsARenamedColumnWhoseNameItTakesFromAnotherTable` failed without it. `followsARenamedColumnThatItDoesNotSelectByName` covers patterns and joins by name; `failsAfterARenameIfItAlsoSelectsColumnsByName`, `failsIfAColumnThatItFiltersSwapsItsName` and `failsIfANewColumnTakesTheNameOfARenamedOne` check the refusals.

**A regression of the final fix** (atkduck-4, rank 3; found by an independent tester, a model, testing the fixes of queries). A view over `a NATURAL JOIN a b` lost its rows after `x` was renamed and a new `x` was added: the new column was a key in both plans, and its name hid it from the check of added columns. Two tables that both changed so had the same effect.
A view with `NATURAL` now fails once a source has a new column with the old name of a renamed one, even if that is no key. `failsIfANewColumnWithARenamedOnesNameBecomesANaturalKey` failed without the fix.
