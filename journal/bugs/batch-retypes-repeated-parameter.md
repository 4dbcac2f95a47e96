# A parameter that fills two columns is stored differently in a batch and alone

- Status: fixed
- Ids: pgwire-7
- Rank: 3
- Found by: an independent tester (a model), testing the PostgreSQL port

## Symptom

`INSERT INTO t VALUES ($1, $1)` with an undeclared parameter stored `007` in a `text` column in a batch, and `7` alone. For a `date` and a `timestamp`, a lone execution lost the time.

## Cause

The translator gives a parameter the type of its first use. The direct path of batches parsed the text for each column.

## Fix

An `INSERT` that assigns an undeclared parameter to columns of two types fails with `42P08`, as in PostgreSQL. Two integer types are still accepted. A batch with a repeated parameter does not take the direct path.

## Failed attempts

None.

## Tests

`ParameterTypeTest`.

## Cost

The refusal. A batch that repeats a parameter in its row runs as SQL, which is slower; not measured.
