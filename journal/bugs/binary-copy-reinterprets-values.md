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

Drivers take the types from the description of a query that they never run. So the types are also compared with those at the session's last description of a query of one table without parameters, unless that query has run since.
A client that got its types in another way or session is trusted, as in PostgreSQL, since the format carries none.

## Failed attempts

None.

## Tests

`ConcurrentCopyTest`.

## Cost

Such a `COPY` must be sent again.
