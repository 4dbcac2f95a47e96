# Iceberg readers swapped the columns of a client's staged file

- Status: fixed
- Ids: operator-4
- Rank: 2
- Found by: an independent tester (a model), testing the operator's tools

**Symptom.** A client staged a file with the right column names, but with field ids by position. SQL returned `[1, 100]`, and PyIceberg `[100, 1]`. Missing ids made the table unreadable, and a column that the description omitted was visible.

**Cause.** Lockstep reads by name, and Iceberg by id. The export referenced the file without comparing them.

**Fix.** An export reads the footer of each standalone file, and rewrites one with other ids, further columns, or a type that Lockstep does not write. A refusal at the commit would have missed the files that are already stored.

**Failed attempts.** None.

**Cost.** One request for each standalone file, which a node caches for 100,000 files; not measured. Exports that exist already stay as they are. A file from before FLOAT or DECIMAL was widened is rewritten, as before.

**Test.** `FileCheckerTest`.

**Stored results.** Iceberg reads of files that a client other than the Java client staged. Existing exports stay as they are; read a new version.
