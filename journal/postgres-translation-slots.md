# One translation for all values of a query

## Problem

The key of the translation cache had every parameter value and literal. A panel with a moving time range was therefore translated at each
execution: about 900 µs of node CPU, against about 570 µs for a repeated text. A cached simple query was also tokenized up to four times on the port.

## Options

| Option | Verdict |
|---|---|
| Translate with unbound parameters, as Describe does, and let the engine bind them | Not built. DuckDB would parse text parameters with its own rules and zone, and `date_trunc($1, ts)` needs the value. |
| Translate two sets of values, and compare the results | Not built. Two values say nothing about a third, such as a zero divisor. |
| Placeholders that record each read of their value | Chosen |

A slot is a constant whose SQL is a placeholder. A rule can get its value only through `findConstant`, which marks the parameter; the statement is then
translated again, with that value in the key. A cast of a slot is a derived slot, which each execution computes with the ordinary cast. If that fails or
gives another type, the statement gets a plain translation, and so its ordinary error. NULLs, booleans and arrays are always in the key.

Strings and integers after a comparison operator, `BETWEEN` or `AND` are slots too. Unlike a parameter, each use of a literal has its own type.
Other literals, such as `TIMESTAMPTZ '...'` and the elements of `IN`, stay in the key. Writes are still translated each time, for their own snapshot.

## Measurements

One node and one psycopg client on three cores of a machine with other load. The query joins two tables, filters on a customer, a kind and a random
range of two minutes, and groups by minute; the larger table has 1,000 rows. Each value is the node's CPU time without JIT compiler threads, in µs per query,
over 2,000 queries. Builds alternated with the same new values, and their results were equal. `lockstep bench` was not timed.

First series, after four rounds of warm-up:

| Build | Prepared, new values | Simple, new literals | Simple, 10 repeated texts |
|---|---|---|---|
| Before | 883, 1013, 916, 814 | 945, 1067, 913, 883 | 689, 573, 584, 572 |
| Slots for parameters | 577, 653, 559, 508 | 1133, 978, 939, 951 | 641, 658, 564, 605 |
| Also one tokenization | 578, 671, 553, 507 | 1116, 879, 941, 922 | 696, 662, 584, 563 |

Second series:

| Build | Prepared, new values | Simple, new literals | Simple, 10 repeated texts |
|---|---|---|---|
| Before | 966, 857, 893, 874 | 890, 940, 879, 872 | 640, 556, 537, 577 |
| Slots for parameters, one tokenization | 610, 630, 547, 539 | 914, 947, 899, 837 | 596, 642, 569, 560 |
| Also slots for literals | 636, 615, 533, 568 | 731, 696, 584, 588 | 659, 668, 580, 594 |

- Slots for parameters save 35 to 39% of a prepared query.
- One tokenization was expected to help simple queries, but its gain is below the noise. It stays because the search for literals needs those tokens.
- Slots for literals save 20 to 35% of a simple query with new literals. They cost a repeated text 2 to 11%, since its literals are now parsed each time.
  They stay, because a dashboard's time range moves.

## Typed literals and lists

`dashboards` writes its time range as `TIMESTAMP '...'` and its stores as an `IN` list, so nearly every statement was translated: a fifth of a session's CPU time.
Compared `DATE`, `TIMESTAMP` and `TIMESTAMPTZ` literals, and the first 16 literals of a list, are now slots. The key still has the table names and the length of each list.
