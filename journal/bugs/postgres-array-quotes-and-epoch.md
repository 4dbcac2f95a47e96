# Two small differences from PostgreSQL: quotes in an array, and an interval's epoch

- Status: fixed
- Rank: 3
- Found by: the comparison with PostgreSQL, seed 43002

**Symptom.** The parameter `{"a":1,"a":2}` was read as the text array `{a:1,a:2}`, where PostgreSQL gives `22P02`.
`date_part('epoch', ...)` of an interval differed in its last bit, which a product with an interval turned into a third of a second.

**Cause.** The array parser accepted quotes anywhere in an element. The epoch was rounded once, and PostgreSQL rounds after adding each field.

**Fix.** Quotes must enclose a whole element. The fields are added in PostgreSQL's order, except for a difference of timestamps, which keeps its shorter form and can still differ in the last bit.

**Cost.** None measured.

**Tests.** `ValueInputTest.refusesQuotesInsideAnArrayElement` and `addsTheFieldsOfAnEpochInPostgresOrder`.
