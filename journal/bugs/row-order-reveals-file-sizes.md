# The order of a tenant's unsorted rows depends on how much others have written

- Status: open
- Rank: 3
- Found by: the fix of [tenants-1](estimates-reveal-hidden-rows.md), whose test showed it

**Symptom.** A tenant's rows come in the order of the table's entries. A file that hidden rows make large is listed apart from the small files. Compaction, and deletes that make a file's partial aggregates unusable, also move rows. So unsorted rows, ties and the rounding of floating-point sums can show that other tenants have written much or little. A tenant cannot choose a value to test, because no filter of its own enters that order.

**Cause.** The stored order is a property of whole files.

**Fix left to try.** An order that follows from the visible rows alone needs a sort of each scan by all columns that it reads, which must spill. It has not been built.

**Test.** `HiddenRowsTest.returnsRowsInOneOrderWhateverTheSizeOfHiddenRows` is expected to fail.
