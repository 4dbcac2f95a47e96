# `VALUES (a.*, 1)` had a nested row instead of the columns

- Status: fixed
- Ids: none; a regression of 7cd8773a, in no release
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** `SELECT count(*) FROM a, LATERAL (VALUES (a.*, 1)) v(c1, c2) WHERE c2 = 1` gave 3 instead of 1. `VALUES (a.*)` and `VALUES (1, a.*)` were nested even before that commit.

**Cause.** [Within an expression](row-star-expands-a-select-item.md), `a.*` is the row. PostgreSQL expands it in `VALUES`, as in `ROW`.

**Fix.** Such an item of `VALUES` is refused with `0A000`.

**Cost.** The statement must list the columns.

**Test.** The five cases of `NameResolutionTest.refusesToExpandAWholeRowInValues` failed without the fix.
