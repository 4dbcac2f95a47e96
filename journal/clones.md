# Clones reuse the restore

A restore already gives a new table the entries of an old one, and the ledger counts references per entry, so a clone is a restore under another name. It needs no format feature.

| Question | Choice | Rejected |
|---|---|---|
| Is the source a read? | Only if the commit also changes it | Always: it then fails under ingest, as `CREATE TABLE AS` does. Never: a clone followed by `TRUNCATE` would lose the rows committed in between. |
| The transaction's own changes of the source | Refused | Their sequences are not known before the commit, and ignoring them would be a silent omission. |
| Views of a cloned dataset | Not copied | Their SQL usually names the source dataset, so a dry run would silently read production tables. |
