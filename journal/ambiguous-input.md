# Refuse ambiguous input instead of guessing

## Problem

The CSV reader, the pandas conversion and the check of a transaction's rerun each guessed what ambiguous input meant. Each was patched several times, and each time a tester found a silent loss beside the patch.

## CSV

| Option | Result |
|---|---|
| Take CRLF, a title or an unnamed column as the sign of a spreadsheet, and skip its empty rows | Programs write all three, so rows of NULLs vanished. Removed. |
| Require `empty_rows` for every empty row | Refuses files that have one reading, because a NOT NULL column cannot hold the row. |
| Require `skip_lines` for every title | Refuses ordinary exports. |
| **Skip a line only if the table cannot hold it** | Chosen: the schema decides, and the layout does not. |

A line above the header is also refused if it has a column's name under any delimiter, because the lines below it are then the rows of another file. `Report,` above `name,city` is the one ordinary title that now needs an option: it has the bytes of a row.

The 53 saved forms of `examples/fleet/events.csv` give the same results before and after: 32 load, and 21 are refused with their cause.

## pandas object columns

Listing pyarrow's coercions failed twice. The client now classifies each value first, so pyarrow never gets a mixture. Mixed numbers become one type only if that is exact. Mixed dates, zones and nanoseconds become ISO 8601 text, which the node converts singly under its usual rules. Other mixtures are refused.

CPU milliseconds to encode one column of a million rows, in three alternating runs on a loaded machine:

| Column | Before | After |
|---|--:|--:|
| dtype `str` or `int64` | 0 to 1 | 0 to 1 |
| `str` objects | 40 to 101 | 50 to 58 |
| `str` objects with `None` | 37 to 41 | 43 to 47 |
| `int` objects | 39 to 42 | 99 to 103 |
| `date` objects | 538 to 543 | 72 to 75 |
| `datetime` objects | 609 to 633 | 257 to 261 |
| `Decimal` objects | 1,001 to 1,037 | 855 to 895 |

## Reruns of a transaction function

A function runs again only if its caller has declared it repeatable. Each earlier design compared the runs, and [lost items](bugs/partly-consumed-iterator-after-read.md) of an outer iterator:

| Comparison | Result |
|---|---|
| Refuse an omitted or emptied write, or fewer rows | Misses `next(batches)`, whose batches have one size, and refuses a rollup after a concurrent delete. |
| Refuse other rows if no read precedes them | Misses an iterator after a query. |
| Also refuse them if the queries' results are equal | Misses the usual case: the conflict came from a query whose result changed. |
| Run the function twice at the new version | Misses a drained queue, which gives equal rows in both runs. |
| Run it once more at the earlier version, and require the earlier writes | Released in 0.3.0. Misses items that recur, and its extra run consumes one more. |

### Why repeating items cannot be detected

Take a function that always writes the row 1, and one that writes the next item of an outer iterator over 1, 1, 1, and so on. At every version, in any number of runs, both send the client the same calls.
A client that runs the first again also runs the second again, and that run consumes an item. No comparison of runs avoids this. The designs that do not compare runs:

| Design | Result |
|---|---|
| **Rerun only if the caller declares the function repeatable** | Chosen: the only design without a silent loss. A program that does not declare it fails at its first conflict, with a message that names the remedy. |
| Resend the recorded writes, if the function has made no query | Loses updates instead. A function can read through `client.query` or from another system, and relies on the conflict on its written keys to compute them again. Functions with a query keep the loss. |
| Search the function's closure for iterators | A new guess. It misses a queue, a cursor, an index into a list and any field or global behind a call, and refuses an iterator that only counts the runs. |
| Take the input as an argument, which the client buffers | Safe for that input, as a list opened before the call already is. It cannot stop a function from capturing other input. |
