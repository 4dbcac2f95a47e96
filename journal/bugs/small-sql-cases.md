# Eight small wrong answers

- Ids: executor-8
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL answers over HTTP

## Symptom

| Statement | Result |
|---|---|
| `count(COLUMNS(t.*))` | One row count |
| `$1 IS NULL OR b = $1` with a hexadecimal BLOB | No row |
| `{'NULL': 1}` | The key `INTEGER` |
| `ago`, `age`, `current_time`, `localtime` | Another clock than `now()` |
| `sum(d.t.a)` | A generated table name in the column's name |
| `EXPLAIN` after a comment | `INVALID_SQL` |
| A large `UHUGEINT` or `INTERVAL` as Arrow | A negative value |

## Cause

In that order: the star's `COLUMNS` flag was ignored; DuckDB infers one type for all uses of a parameter; types were respelled as text; those functions were not session values;
only renamed datasets were searched for in a shared template; the prefix allowed only whitespace; DuckDB's export does not check ranges.

## Fix

`RowCounts` checks the flag. `HexLiterals` infers each use, and refuses a parameter that is both BLOB and VARCHAR. `RowReader` skips quoted names. `SessionValue` and `ClockFunctions` derive the functions from the statement's clock.
`TablePlaceholders` shares no template whose column names have a renamed table. `Explain` uses the lexer. `ArrowRanges` makes the query fail on such values, also nested ones.

## Failed attempts

None.

## Cost

An Arrow result from DuckDB is bound once more. A statement with an unaliased `sum(d.t.a)` is planned for each table. Not measured.

## Tests

These failed without the fix: `JavaExecutorTest.countsEachColumnOfAQualifiedStar`, `namesAColumnAfterItsQualifiedExpression` and `explainsAStatementAfterAComment`, `HexLiteralTest.findsTheTypeOfAParameterAmongAllItsUses`,
`DuckDbDefectsTest.keepsFieldNamesThatSpellTypes`, `StatementClockTest.derivesAllClockFunctionsFromOneValue` and `TransferTest.refusesAValueThatArrowCannotHold`. `executor_small_sql_cases.py` holds.
