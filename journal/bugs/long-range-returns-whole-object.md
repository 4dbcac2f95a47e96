# The bundled store answers a range with the whole object

- Status: fixed
- Rank: 2
- Found by: a model in the role of a user

**Symptom.** Trino 434 could not read a file of 19 MB. Its AWS SDK writes an open range as `bytes=N-9223372036854775806`, and got all bytes with status 200.

**Cause.** `ByteRange` took a position of over 18 digits for a malformed header, which S3 ignores.

**Fix.** Positions of any length saturate at the greatest `long`.

**Test.** `S3CompatibilityTest.honorsARangeOfAnyMagnitude`.
