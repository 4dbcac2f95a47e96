# COPY stored an end-of-data marker within a line as a period

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
In the text format, the line `a\.` loaded as `a.`, and the lines after it loaded too. PostgreSQL 15 ends the data there, and refuses `a\.b`.

## Cause
`CopyRecords` recognized `\.` only as a whole line, and otherwise decoded it as an escaped period.

## Fix
It is an error unless it is alone on its line. As in PostgreSQL, a period cannot be the delimiter of the text format, since its escape would be that marker.

## Failed attempts
None.

## Cost
None.

## Tests
All four cases of `CopyTest.refusesAnEndMarkerWithinALine` failed without the fix.
