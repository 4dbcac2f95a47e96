# The first rows of each key

## Problem

The latest reading of 1,000 trucks passed all 25 million rows through heaps: 1.2 to 2.7 s, or 8 to 11 times plain DuckDB. Rows ascend in time, so each evicted the previous one.

## Options

| Option | Outcome |
|---|---|
| Pass join keys through windows and top-N | Done. It helps only statements that name few keys. |
| The operator narrows the scan after each batch | Not built. A batch holds about one key, so the threshold would arrive after its rows. |
| **Thresholds for each key inside the scan** | Chosen. |

The scan reads the newest segments first, and each from its end. It skips a block with one key by its bounds, and a file, row group or index subtree if every key within its bounds already has newer rows.
Ties and NULL times are kept, so the operator above decides as before. Only live rows that pass the filter and the row policy set a threshold.
The columns that a filter or join in between tests become further keys. `max`, `min`, `arg_max` and `arg_min` by group use the same path.

One run before and one after, on eight cores of a shared machine. The second also has parallel operators.

| Form | ms before | ms after |
|---|--:|--:|
| `LATERAL`, two trucks; one fleet | 1,381; 1,232 | 7; 31 |
| `QUALIFY` | 1,919 | 16 |
| `DISTINCT ON` | 2,703 | 21 |

## Wrong guess

**Selecting in the scan costs no more than the operator.** On scattered keys, `max(amount)` by product went from 1.8 to 6.5 ms, and `max(time)` of 10,000 keys from 10 to 20.
A scan now has a credit, which changes of key spend and skipped blocks earn. Without credit it returns all rows.

With the credit, the first takes 2.1 ms against 1.8 without selection, and the second 4.5 against 9.8.

## Limits

Whole files are skipped only if bounds enumerate their keys: short integer ranges, single values or value lists. The order column must be an integer, a time or a decimal of up to 18 digits.
