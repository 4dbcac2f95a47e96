# A view that reads a star by position fails after `RENAME COLUMN`

- Status: open
- Ids: the rest of retest-answers-2
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `CREATE VIEW v(p, q) AS SELECT * FROM t` fails after a column of `t` is renamed, until it is created again. Release 0.3.0 answered.

**Cause.** [A signature](view-changes-meaning-after-ddl.md) has names and types, so a rename looks like another column in that position.

**Fix.** Not attempted. It needs table and column ids in the signature, which an inner view's columns lack.

**Test.** `ViewSignatureTest.followsARenamedColumnThatItReadsByPosition` is expected to fail.
