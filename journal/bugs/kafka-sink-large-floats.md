# The Kafka sink changed large numbers, and merged their keys

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), comparing the sink's conversions with a node's

## Symptom
The ids 2^53 and 2^53 + 1, sent as doubles, became one row of a table with a BIGINT key. The key 2^60 was stored as 1152921504606847000,
and the float 123456792 as 123456790. A DOUBLE column that the sink had added rounded the integer 2^64 - 1. No record was reported.

## Cause
The sink converts keys itself, so the node's check of large doubles never saw them. A float's shortest text hides its width from the node.
The check of integers for a DOUBLE covered only 64 bits.

## Fix
The sink refuses these records.

## Tests
`RecordMappingTest.refusesFloatsThatMayHaveLostDigits` and `RecordMappingTest.refusesToRoundAnIntegerBeyond64Bits`.
