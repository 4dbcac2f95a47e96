# An Arrow UUID loads into VARCHAR as its raw bytes

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A pandas column of `uuid.UUID` objects was appended to a VARCHAR column. `00000000-0000-0000-0000-000000000001` was stored as 16 control characters. A UUID whose bytes are not UTF-8 was refused.

## Cause

The Arrow reader ignored the extension type `arrow.uuid`, and took its bytes for text.

## Fix

Such a value becomes its usual text in a VARCHAR column. It still loads into UUID and BLOB columns, and keeps its fingerprint.

## Failed attempts

None.

## Cost

Two more copies of 16 bytes for each value; not measured.

## Tests

`ArrowUuidTest.loadsAsItsTextIntoVarchar` failed without the fix. The reproduction holds.
