# A sorted pyarrow table numbers its rows by their new positions

- Status: limit
- Ids: none
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** `pa.Table.from_pandas(frame).sort_by("v")`, for a frame with a named `RangeIndex`, loads the index in its original order beside the sorted rows.

**Cause.** pyarrow stores such an index only as start, stop and step in the metadata, and does not sort it. The pairs are lost before the client gets the table: its own `to_pandas()` gives the rows that Lockstep loads.

**Why there is no fix.** The sorted table equals, with its metadata, the table of a frame that had this order from the start; that was checked. A refusal would therefore refuse every table and file with such an index. A sorted DataFrame loads correctly.

**Test.** None can tell the two inputs apart. The manual says to pass `preserve_index=True`.
