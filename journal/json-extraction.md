# Extracting values from JSON

**Problem.** One average over 4 million rows, with a filter on another JSON column, took 21 to 23 s of CPU time, against 0.3 s on flat columns.
Each extraction created two Jackson parsers for a document, one to validate it and one to find the path. A number was then formatted through `BigDecimal`, matched by a regular expression and parsed again,
and both steps hashed their input for a memo that never hit.

| Option | Verdict |
|---|---|
| One Jackson parser, without validation for the type JSON | Not built. Text needs validation anyway, and each path would still create a parser for each row. |
| **One validating pass that records the positions of all tokens** | Chosen. It allocates nothing, and every path is then a walk over integers. |
| Combine the paths of a statement in the plan | Not built. Expressions of different operators and `CASE` branches see different rows. |

The extractors of a thread share the tokens of a vector, and compare each row's document by identity, because vectors are reused. A cast of `->>` to an integer or `DOUBLE` reads the number from the document.
Strings with escapes, and whole objects, still go through Jackson. A document with a Unicode escape still sends its statement to DuckDB.

`SELECT avg((sensors ->> 'distance_m')::DOUBLE) FROM documents WHERE (gps ->> 'lat')::DOUBLE BETWEEN 50.5 AND 50.6`, on one new node with two threads and no warm-up, on an overloaded machine:

| | CPU seconds of five runs in a row |
|---|---|
| Flat columns | 1.9, 0.3, 0.3, 0.3, 0.3 |
| JSON | 11.0, 6.7, 5.1, 3.8, 2.6 |
| DuckDB 1.5.1 on a table in memory, three runs | 0.96 to 0.97 |

The runs had not converged, since the compiler's time counts too. The earlier figure is from another machine, and the two changes were not measured apart. **The aim of DuckDB's time is not shown.**
The scan also decodes each document into a `String`, which DuckDB's table does not need.
