# An upgrade repairs no stored result

- Status: limit
- Ids: K17
- Rank: 2
- Found by: a model, reading the changelog

## Symptom

A table that an earlier release filled from a wrong answer, or a load in which it skipped rows, stays wrong after the upgrade.
A view that its PostgreSQL port translated keeps that translation, with its time zone and 22 decimals.

## Why no fix is possible

A commit stores rows, and neither the statement nor the uploaded file. Nothing distinguishes a wrong row from one that a client wrote on purpose, and skipped rows were never stored.

A view stores its translation, and not the text that the client sent. `ts AT TIME ZONE 'Asia/Tokyo'` and a cast in a Tokyo session can have the same translation, although only the second
should follow the reader's zone. Refusing every old view instead would stop the right ones too.

The changelog's upgrade steps say which results to compute again, and which views to create again.
