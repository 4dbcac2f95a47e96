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
