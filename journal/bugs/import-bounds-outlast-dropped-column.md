# The bounds of an import kept a dropped column for another hour

- Status: fixed
- Ids: none
- Rank: 3
- Found by: an independent tester (a model), timing the erasure of marked values

**Symptom.** The values of a dropped column left the store after 2.4 h if they were in the bounds of an imported file, and after 1.5 h otherwise.

**Cause.** Only the erasure check replaces those bounds. Once it had found nothing in a table, it was not repeated for an hour, whatever changed.

**Fix.** That result holds only for the schema and the rewritten columns that the check saw. It is not kept if another step had claimed an import with such bounds.

**Test.** `ErasureTest.erasesBoundsOfDroppedColumnOfImportedFile` now runs a check before the drop.

**Cost.** One more listing of a table's files after each change of its schema.
