# Assignment ignored a cast, or stored another value

- Ids: transactions-7, transactions-8
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing transactions and DML

## Symptom
`CAST(7.5 AS INTEGER)` stored 7.50 in a decimal column. Hexadecimal text became other bytes in UPDATE and MERGE than in INSERT. The FLOAT
123456792 became 123456790, and a timestamp lost its named zone.

## Cause
`ExactCasts` took a user's cast for a rendered parameter, and kept only the digits. Only `InsertExecutor` decoded hexadecimal text. A float was
converted by its shortest text, and the pattern for offsets knew only numbers.

## Fix
The shortcut applies only if the cast leaves the number as it is. All statements decode text for a BLOB in `ExactCasts`. A large float whose text and
value differ is refused, and so is any zone but UTC.

## Failed attempts
None.

## Cost
A BLOB assignment that is no constant gets a lambda, and a double parameter of more than 15 characters takes the checked path. Not measured.

## Tests
Four tests of `CopiedValueTest` failed without the fixes. Both reproductions hold.
