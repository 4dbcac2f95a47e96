# A binary `COPY` beside a change of a column's type stores the bits as the new type

- Status: fixed
- Ids: drivers-2
- Rank: 2
- Found by: an independent tester (a model), testing drivers of the PostgreSQL port

## Symptom

During the transfer of a lone binary `COPY`, another session replaced a `double precision` column with a `bigint`. The `COPY` succeeded, and stored 1500 as 4654311885213007872.

## Cause

A lone `COPY` commits on the version that follows its transfer. It kept only the names of its columns, and decoded the bytes with the new types.

## Fix

Each attempt compares the wire types with those at the start of the `COPY`, and fails with `40001` if one differs.

A change that commits between a driver's own description of the table and its `COPY` cannot be seen, since the format carries no types. PostgreSQL has the same gap outside a transaction.

## Failed attempts

None.

## Tests

`ConcurrentCopyTest`.

## Cost

Such a `COPY` must be sent again.
