# An Iceberg import kept entries that lacked a column, and rebound a policy

Both were found by independent tests before the import was released.

**Symptoms.** After importing metadata in which a column was dropped, an import of earlier metadata gave NULL for that column. And if the source gave a policy's column name to another column, the policy filtered by that one, so a tenant saw another's rows.

**Causes.** An entry was kept if its file and deletes were the same, although it names only the columns of the schema that it was imported with. The check of policies compared names only.

**Fix.** A table's last column id is now the source's, dropped fields included. No entry is kept if a field up to that id is missing from the table, or has a wider type there. A policy's column must keep its id.

**Tests.** `IcebergImportTest.readsDroppedColumnAgainForEarlierMetadata` and `refusesToBindPolicyToAnotherColumn`.
