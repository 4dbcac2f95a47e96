# numpy's text of a large double loads into a DECIMAL with other digits

- Status: open
- Ids: retest-late-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** `numpy.savetxt` writes 2^70 with 19 digits, and `DECIMAL(38,0)` stores 1180591620717411303000 for 1180591620717411303424. Release 0.3.0 does too.

**Cause.** `Numbers.toDecimalFromText` takes any text of more than 17 digits for an exact decimal.

**Fix left to try.** Also refuse longer text whose exponent omits digits, if it is a double rounded to that length.

**Test.** `LargeFloatTest.refusesTextOfALargeDoubleWithNineteenDigits` is expected to fail.
