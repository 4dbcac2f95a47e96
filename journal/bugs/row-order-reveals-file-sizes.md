# The order of a tenant's unsorted rows depends on how much others have written

- Status: open
- Rank: 3
- Found by: the fix of [tenants-1](estimates-reveal-hidden-rows.md), whose test showed it

**Symptom.** A tenant's rows come in the order of the table's entries. A file that hidden rows make large is listed apart from the small files. Compaction, and deletes that make a file's partial aggregates unusable, also move rows. So unsorted rows, ties and the rounding of floating-point sums can show that other tenants have written much or little. A tenant cannot choose a value to test, because no filter of its own enters that order.

**Cause.** The stored order is a property of whole files.

**Attempt.** Only a sort of each scan by all columns that it reads gives an order that follows from the visible rows alone. That sort was tried in SQL, on 3 million rows of a two-node cluster on a loaded machine (three warm runs each):

| Query | Stored order | Sorted scan |
|---|--:|--:|
| Ten rows | 7 to 32 ms | 300 to 332 ms |
| A sum and a count | 107 to 128 ms | 897 to 1,058 ms |

A `LIMIT` would read the tenant's whole table, and the Java executor's sort cannot spill, so it was not built into the scan. Ordering entries by their sequence would pass the test below, but compaction, whose timing depends on hidden rows, would still move rows.

**Test.** `HiddenRowsTest.returnsRowsInOneOrderWhateverTheSizeOfHiddenRows` is expected to fail.
