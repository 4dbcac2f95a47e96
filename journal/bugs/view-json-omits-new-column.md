# The JSON of a whole row omitted a later column

- Status: fixed
- Ids: a lead beside sqltest-2
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** After `ADD COLUMN`, a view of the PostgreSQL port with `to_json(o)` or `json_agg(o)` lacked the new key. Its query had it, as PostgreSQL's view does.

**Cause.** The translation spells each field, and a view stores only the translation.

**Fix.** Such a view now fails until it is created again. `ViewColumns` recognizes it by a whole-row source whose recorded columns are a run of the translated keys, so stored views are covered too.

**Cost.** PostgreSQL's view follows the table; that needs the original text, which views do not store. To keep the old keys, convert a subquery.

**Tests.** `ViewSignatureTest.failsIfItsJsonOfAWholeRowLacksANewColumn` failed without the fix. `keepsATranslationThatANewColumnDoesNotAffect` has the opposite cases.
