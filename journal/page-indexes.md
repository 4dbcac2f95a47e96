# Reading only a tenant's pages

## Problem

Every sealed file has every tenant, in row groups of 61,440 rows. A lookup fetched the whole chunks of its row group: 0.5 MB for each file, of which a small tenant needs a hundredth.

The probe has 40 files of 1.5 million rows and 2,000 tenants, 1.5 GB in all, and caches of 256 MiB each. A query aggregates three columns of one tenant through a row policy.
Each row below is one run on four cores of a very busy machine, with the `s3` profile, so counts are more reliable than times.
Another run of the last row is void: the machine ran out of memory, and its 64 clients timed out.

## Options

| Variant | 64 clients: answers/s | Each: GETs; MB; CPU ms | One cold query of 30 files: ms; GETs; MB | Cold scan of all rows, CPU s | Stored MB |
|---|--:|--:|--:|--:|--:|
| Before, `37e04384` | 15.8 | 72; 19.2; 159 | Not measured | Not measured | 1,518 |
| Row groups of 8,192 rows | 12.6 | 96; 5.4; 142 | 1,900; 116; 7.0 | **8.8 to 10.8** | 1,604 |
| Page index, for all chunks above 32 KiB | 14.6 | **141**; 4.9; 157 | 3,300; 288; 7.2 | 3.6 to 4.6 | 1,522 |
| Page index for chunks above 128 KiB, and concurrent footers | 32.8 | 47; 2.2; 72 | 630; 188; 10.7 | 3.0 to 3.7 | 1,522 |
| **The same with dictionary chunks whole, `86b31639`** | **27.3** | **47; 2.2; 81** | **770**; 189; 10.7 | 3.6 to 4.6 | 1,522 |

**The first guess was to fetch as few bytes as possible, and it gained nothing.** Adjacent chunks had shared a request, whereas their pages need one each. From the first and third rows, a GET costs a node as much as 200 KB.
Reading small chunks whole then halved the CPU time. They share a request again, and all tenants share them in the disk cache, which the large chunks no longer flush.

Small row groups need no change in the scan, but make every other scan of the table pay.

**The cold query showed a larger cost than the bytes.** A scan under a row policy returns rows in stored order, and started no load behind that of a footer. So it waited for 30 footers in turn, and for a page index after each.
It now prefetches the footers of its window. That is the gain from 3,300 to 630 ms; it does not affect the runs with 64 clients, whose footers are cached.

## Decision

Compaction writes Parquet's own page index into an unkeyed output of at least one full row group whose first sort column is not a time. Pages have 4,096 rows, and start at the same rows in all columns.
Only that first column has bounds. The index lies before the footer, so the block checksums cover it, and readers that ignore it are unaffected.
parquet-java 1.17 pruned by the index of such files, with integer, string and NULL keys, and returned the same rows as without it.

A scan uses it for a lookup of that column, in a table that exceeds the memory cache, if a missing chunk has 256 KiB. The selected pages become a slice of the row group, as in [cold-scans](cold-scans.md), so deletes and caches needed no change.
Chunks with a dictionary are read whole: their indexes take at most 100 KB in a row group, which is less than a second request for the dictionary costs.

## What stands in the way

The target for a small tenant's 30 days is 0.5 MB and 30 GETs. It is **missed** twentyfold in bytes and sixfold in GETs, because the query opens 30 files, each with a footer, an index and two or three ranges.
Only merging history by tenant range changes that. After it, these would matter:

- The index takes a request and a round trip of its own. A length in the entry would let it come with the footer.
- Rows are sorted by tenant and time, so a filter on one vehicle skips no page.
- DuckDB writes no page index, so merges that exceed the heap have none. Neither have keyed tables, partial aggregates, or files of earlier releases.

## After tiers

[Tiers](tiers.md) removed most of those files, and their merges always write a page index. Two more changes followed.

**The index comes with the footer.** The entry has its length, and one request fetches both. Moving it into the tail would have changed the layout that `verify` and backups parse.
A tenant's cold 30 days went from 5.3 to 5.6 GETs a file to 4.4 to 5.0, in runs whose files differed. A scan that needs no index fetches about 50 KB more of each file.

**A second key.** Sorting a partition by tenant and vehicle would make one hour of a large tenant read all its months. Row groups therefore stay ordered by tenant and time, and only the rows within each are ordered by vehicle.
The column is found in the data, as the first whose values repeat and each belong to one tenant, because history is merged before any query. Vehicles that each tenant numbers from 1 are not found.
It costs size: `event_time` takes 3.3 to 6.3 bytes a row in that order, which is the likely cause of 22.7 bytes a row after tiers against 17.8 without.
It helps only a tenant with several pages in a file, and only in columns without a dictionary. The probe's tenants, with 750 rows a day, gained nothing; `PageIndexTest` has one that does.

## Where a cold lookup's bytes go

The table has 100 million rows of Zipf tenants, and a small tenant's 30 days are about 30,000 rows in 8 or 9 files. At 22.7 bytes a row, those rows alone take 0.7 MB in all columns.

| For each file | KB |
|---|--:|
| Footer | 24 |
| Page index and block checksums | 88 |
| The two dictionary chunks of a row group, which are read whole | 134 |
| Other chunks, whole if the table fits in the memory cache | About 500 |

Selecting pages at the first lookup of a row group, also in a table that fits, was tried in `6c9595a7f` and removed. One run each, on three busy cores with the `s3` profile:

| Variant | Files | Cold: GETs; MB; p50 ms | Then other tenants: GETs; MB | A view with two partial days: GETs; MB |
|---|--:|--:|--:|--:|
| **Whole chunks** | 8 | 32; 6.1; 134 | 11; 2.5 | 16; 2.1 |
| Pages at the first lookup | 9 | 51; 4.0; 151 | 21; 2.4 | 27; 1.4 |

At 200 KB for a request, both cost 1.56 MB for each file. A view of whole days takes one GET for each file and under 0.1 MB in both.
The target of 0.5 MB in 30 GETs needs two or three files for each tenant, and a layout in which a tenant's columns are adjacent. Neither is built.
