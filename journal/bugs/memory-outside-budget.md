# Loads were outside the memory budget

- Ids: N18
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

A node with a 1 GiB heap exited on `OutOfMemoryError` under several wide or long-valued loads at once.

## Cause

Staging reserved nothing. Each large load held row groups, and for Parquet up to a quarter of the heap in pages; an import converted eight
files at once without a permit. Reading the code showed more of the kind:

- An NDJSON row had no size limit, and the footer of a wide table of NULLs grew to hundreds of row groups in one small file.
- The pack of each open transaction, and the first MiB of each slow upload, were not counted.
- A session with over 1/128 of the heap in prepared statements counted as a large request, so no other could exceed its quarter.
- A diff was not listed and could not be cancelled.

## Fix

- Readers and encoders declare their heap to `LoadMemory`: footers, pages, records, Arrow batches and row groups. Uploads, imports, `COPY`
  and the files of DML run in `LoadQueue`. A load that cannot grow unwinds, releases everything, waits in the order of arrival, and starts
  again with a larger reservation. No load waits while it holds memory, so none can deadlock.
- Large loads share a quarter of the heap, and a half together with large requests. A load of up to 1/32 of the heap does not wait for them.
- The row path writes a file through the scratch disk, the column path reads ahead only within 1/16 of the heap, and a file ends at 32,768
  chunks.
- Packs and upload buffers are used only if the budget grants them. Sessions have their own share. A diff is a listed statement.

Two suspects were left as they are. The database of `LegacyMatchFunction` has no limit of its own, but lives in a process whose resident size
the supervisor limits. An Iceberg export cannot be cancelled: its requests share it, its result is stored for their retries, and at most four
rewrites run at once, each with a timeout.

The sizes are estimates, and the shares of the whole heap still sum to more than one if all are full at once (`memory-budget.md`).

## Failed attempts

None. Rejected on paper: a plain reservation, with which a few loads would give every further load and large query a 429; and waiting in
place, where two loads that both grow wait for each other.

## Cost

On a 1 GiB heap, loads of long text run one at a time. A load can wait 5 minutes, also behind one that takes hours, and a restart repeats its
work so far. A request that needs more than a quarter of the heap can get 429 while loads run. A row of about 80 MiB, and a session with
128 MiB of prepared statements, are refused on that heap. Throughput was not measured.

## Tests

`LoadQueueTest`, `MemoryBudgetTest`, `LargeLoadTest` and `HistoryTest.stopsADiffAtACancellation`. `LargeLoadTest.reservesTheRowsThatItHolds`
failed without the fix.

One 1 GiB node got 45 loads at once, beside large results, groupings and small commits: Parquet with 150 text columns or 60 MB pages, values
of 15 and 60 MB as CSV, NDJSON, Arrow and `COPY`, imports, DML, 2,000 sparse columns, and a row of 800 MB. 989b95bc exited within 15 s.
With the fix the node kept running, refused only that row for its heap, and every table had the rows of its acknowledged loads.

The chaos faults `upload-text`, `upload-wide-parquet`, `expanding-reads`, `long-views`, `long-delete-lists` and `many-prepared-statements` ran on
three 1 GiB nodes, at 4 commits and 8 reads a second on a saturated machine. Two runs had no violation, and no node exited.
