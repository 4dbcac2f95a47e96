# The null test of a whole row in a view omits a later column

- Status: open
- Ids: atksql2-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** After `ADD COLUMN`, a view of the PostgreSQL port with `WHERE o IS NOT NULL` or `o.* IS NOT NULL` still counts a row whose new column is NULL. Its query and PostgreSQL's view do not. Release 0.3.0 has this for `o IS NOT NULL`. Creating the view again corrects it.

**Cause.** `Comparisons.testNull` spells the test of each field, and a view stores only the translation.

**Attempts.** None was built, for lack of time. Recognizing the translation, as for [JSON](view-json-omits-new-column.md), would also refuse an ordinary view that tests each column itself, since both have the same form. A fix needs a mark in the signature, or a translation without the field names.

**Test.** `ViewSignatureTest.failsIfItsNullTestOfAWholeRowLacksANewColumn`, expected to fail.
