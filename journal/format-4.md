# Format 4

## Problem

Real volumes need several additions to the stored format, from different areas and at different times. A review of format 3 found that a new field or kind
would have failed silently: six places listed an entry's files by themselves, `DataFile` had eight hand-written copies, and two tests of a kind took any unknown entry for a delete.

## Decision

There is one new format version, and one feature bit for each addition that a reader must understand.

| Option | Why not |
|---|---|
| Feature bits alone, under version 3 | Nodes of both releases would run together, so the internal protocols would have to stay compatible. |
| A version for each addition | Each would stop the nodes again, and lock out a warehouse that never uses the addition. |

The upgrade is that of format 3. All nodes stop. The first new node renews the catalog's id, which ends any paused old node, and its first commit stores
version 4 in the root pointer, which old nodes refuse. No object is converted: a missing field means what it meant before.

The next release has version 5 for the first reason. Its additions had been landed under version 4, and `bin/test-upgrade 32dfeac3` showed that a node of 0.5.0 then started on the upgraded warehouse,
although it reads fragments and levels differently. A release whose nodes must not run beside the previous one's needs a new version, even if it converts nothing. Release 0.7.0 has version 6 for that reason, from its first change on.

Rules for an addition:

1. It comes with its first use, and its reader lands before its writer.
2. It needs a `Feature` if ignoring it would give a wrong answer or lose an object. A hint, such as the write sequence, needs none.
3. A new reference to an object goes into `DataFile.listFiles`, from which the ledger, backups and `verify` take it, and into `FileReachabilityTest`.
4. A new kind of entry or change is a new case of a sealed type. `listFiles`, `mapFiles` and the switches over it have no default.
5. It adds no durable state outside `Head`.

## Additions

| Addition | Area that owns it | State |
|---|---|---|
| Deletion vector of a file, and their summary in the file index | Scan of files | Built: [deletion-vectors](deletion-vectors.md) |
| Write sequence of an entry | Scan of files | Built, in the same entry |
| Key index | Scan of files | Built as a hint, inside the data file: [key-index](key-index.md) |
| Files of outliers, and page indexes | Layout of history | Built without a new field: [time-outliers](time-outliers.md), [page-indexes](page-indexes.md) |
| Partition bounds | Layout of history | Planned |
| Constant columns, bounds of wide tables | Ingest and the rewrite's data path | Planned |
| Encoding of a file | Commit path | Built |
| Write nodes | Commit path | Not needed: [byte-manifests](byte-manifests.md) added three hints to manifests |
| Shard key of a table | Resident tables | Planned |
| Branches and reverts | Transactions | Built without row versions: [branches](branches.md) |
| Archives of views | Materialized views | Built in format 6: [view-archives](view-archives.md) |
| Shared file indexes, for clones and restores | Format and cleanup | Built: [shared-file-indexes](shared-file-indexes.md) |
| Type tree | Nested types | Built: [nested-columns](nested-columns.md) |

A planned addition has no field or code yet.
