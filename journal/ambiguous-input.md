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

The old check excused an omitted write after a read, an empty one after an emptied query, and any omission beside a new write. It ignored deletes and SQL. Consumed input can cause each of these, so now every omitted or emptied operation needs `allowEmptyWrites`.

A partly consumed iterator gives other rows instead of none:

| Option | Result |
|---|---|
| Refuse fewer rows | Misses `next(batches)`, whose batches have one size, and refuses a rollup after a concurrent delete. |
| Refuse any other rows | Refuses every counter, which is what reruns are for. |
| Refuse other rows if no read precedes them | The first choice. It [missed an iterator after a query](bugs/partly-consumed-iterator-after-read.md), which we wrongly called invisible to a client. |
| Also refuse them if the queries' results are equal | Needs no extra run, but misses the usual case: the conflict came from a query whose result changed. |
| Run the function twice at the new version | Misses a drained queue, which gives equal rows in both runs. |
| **Run it once more at the earlier version, and require the earlier writes** | Chosen: it tests the property itself, that the writes are a function of the version. It runs only if a conflict changed a write, and covers SQL text and predicates too. |

The costs: a function that reads the clock, or writes the rows of an unordered query in another order, needs `allowChangedWrites`, as it already fails to replay.
A counter's rerun has two runs instead of one between its read and its commit.

That comparison covers the runs of one call. A second call may bring corrected rows under the unused key, so it is exempt.

### Why repeating items cannot be detected

Take a function that always writes the row 1, and one that writes the next item of an outer iterator over 1, 1, 1, and so on. At every version, in any number of runs, both send the client the same calls.
The guarantee of a rerun after a conflict covers the first, so the client also runs the second again, and that run consumes an item. No comparison of runs avoids this. The designs that do not compare runs:

| Design | Why not |
|---|---|
| Rerun only if the caller declares the function repeatable | The only design without a silent loss. It withdraws the guarantee: every program that follows the manual starts to fail at its first conflict, which its tests rarely have. |
| Resend the recorded writes, if the function has made no query | Loses updates instead. A function can read through `client.query` or from another system, and relies on the conflict on its written keys to compute them again. Functions with a query keep the loss. |
| Search the function's closure for iterators | A new guess. It misses a queue, a cursor, an index into a list and any field or global behind a call, and refuses an iterator that only counts the runs. |
| Take the input as an argument, which the client buffers | Safe for that input, as a list opened before the call already is. It cannot stop a function from capturing other input. |
| Delete the comparison | It only ever refuses, and names the option that decides. Without it, distinct items are lost too. |

So the clients stay as they are, and [the issue](bugs/partly-consumed-iterator-after-read.md) stays open.
