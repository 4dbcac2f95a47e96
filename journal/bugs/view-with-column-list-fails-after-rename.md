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
