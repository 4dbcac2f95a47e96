# A restore failed if a later step read its commit

**Symptom.** A commit that restored a table with a materialized view and a file index, and then restored another table or ran any statement, failed with `tableId=... exists already`. Nothing was lost.

**Cause.** Moving the views to the new table reads the commit's provisional snapshot, which puts the table into a layer. The shared index was applied in the next layer, and only a new table may share one.

**Fix.** `Overlay` builds its snapshot from the base again in that case. `ArchiveModelTest` restores such tables.
