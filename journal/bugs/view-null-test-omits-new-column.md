# The null test of a whole row in a view omitted a later column

- Status: open for two refusals that the fix causes; the wrong count is fixed for views that are created from now on
- Ids: atksql2-2, asql-5
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** After `ADD COLUMN`, a view of the PostgreSQL port with `WHERE o IS NOT NULL` or `o.* IS NOT NULL` still counted a row whose new column is NULL. Its query and PostgreSQL's view do not. Release 0.3.0 has this for `o IS NOT NULL`.

**Cause.** `Comparisons.testNull` spells the test of each field, and a view stores only the translation.

**Fix.** In a view, the test of a table's or view's row also counts the values of that row as a map, which names no column. So the view follows the table, as in PostgreSQL.

**Rejected.** Failing after `ADD COLUMN`, as for [JSON](view-json-omits-new-column.md), would stop each anti-join that is written `LEFT JOIN u ... WHERE u IS NULL`. `struct_contains` compares the fields with each other's types, and fails beside a JSON column.

**Cost.** Each value of a tested row is converted to text. A new materialized view with such a test is refused, since its stored aggregates could not follow.
An older view must be created again: its text is also that of a view which tests each column itself, so nothing can recognize it.

**Regression, open (asql-5, rank 3).** Found by an independent tester (a model), testing the SQL fixes. The added test names the row by its bare alias. So the view fails with "has lost its meaning" once a table of its `FROM` gains a column of that name; create it again with another alias. Testing a grouped row of an outer join's nullable side gets `42803`.
No repair was built: omitting the test would bring back the wrong count, which is worse than either error. `ViewSignatureTest.keepsItsNullTestOfAWholeRowBesideANewColumnOfThatName` is expected to fail.

**Test.** `ViewSignatureTest.includesANewColumnInItsNullTestOfAWholeTableRow` failed without the fix. It replaces an expected failure that asked only for an error.
