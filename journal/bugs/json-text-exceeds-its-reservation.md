# JSON commits of text exhausted the heap

- Status: fixed
- Ids: part of K35
- Rank: 2
- Found by: a developer (a model), while trying to exhaust [the memory budget](memory-budget-is-no-hard-bound.md)

## Symptom

A node with a 1 GiB heap and full caches exited with `OutOfMemoryError`: after 12 s of 80 clients that each sent 3,000 rows of 1,000 characters, and at one commit of a single 60 MB string with a `€`.

## Cause

A request is charged the size of its text, but took much more:

- A page is full once it has 64 KiB of text, so its last row overflowed that capacity and doubled it. Every page was half empty.
- A long string was in the parser's segments, in an array of them, in the page and, unless it was ASCII, in a `String`: eight bytes for each character.

## Fix

A page grows by an eighth. A long string is encoded from the segments into the page, and the segments are charged while the body is parsed.
The node survived both loads, in one run each. It still spent much of that time in full collections.

## Failed attempts

None.

## Cost

A string above 128 KiB reserves three times its size during parsing, so concurrent requests with such strings get `OVERLOADED` sooner. The limit of a lone request is unchanged. Speed was not measured.

## Tests

`JsonRowsTest.allocatesLittleBesideTheText` and `BudgetedJsonStreamTest.chargesTheParsersBufferOnlyForALongToken`.
