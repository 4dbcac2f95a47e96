# A JSON number is rounded, or ordered as text

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), trying faults reported against other engines

## Symptom

For `{"t": 50.4}` and `{"t": 100.8}`, `doc.t = 50` matched the first row, `doc.t > 50` missed it, and `max(doc.t)` was 50.4.

## Cause

DuckDB's JSON is text. A comparison casts it to the other operand's type, which rounds; `ANY`, `greatest` and lists cast the number to JSON instead.

## Fix

`JsonComparisons` inspects the bound plan of each statement that has JSON, and refuses those implicit casts, and functions that order JSON values.
`ORDER BY` is refused only if the statement also extracts a value, so that `ORDER BY ALL` works on whole documents.

Refusing all of them broke `doc.id = 5` and `doc.t > 50`, the usual filters. So after a refusal, `JsonNumbers` casts each compared literal or parameter of up to 15 digits
to `DOUBLE`, and the check runs again. Such a number equals no integer above 2^53. These statements run in DuckDB, with two more planning calls; a written cast avoids both.

## Failed attempts

Inserting a cast everywhere was rejected: `DOUBLE` merges integers above 2^53, `DECIMAL` overflows, and `max` cannot know whether numbers or strings are meant.

The first version took a missing plan for an invalid statement. DuckDB cannot serialize a row source, so `MERGE` went unchecked. Temporary relations are now replaced, and a missing plan is an error.

## Cost

One more planning call for a statement with JSON, unless its plan is cached. `MERGE` and `ON CONFLICT` describe each temporary relation once.
`doc.id = t.id` needs a cast even if all values are integers. Columns are not traced, so beside a subquery that returns the result of `->>`, any text column needs a cast to be compared with an integer.

## Tests

Four tests of `JsonComparisonTest` failed without the fix.
