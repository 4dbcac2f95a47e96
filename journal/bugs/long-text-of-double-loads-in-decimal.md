# numpy's text of a large double loaded into a DECIMAL with other digits

- Status: fixed
- Ids: retest-late-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of file input

**Symptom.** `numpy.savetxt` writes 2^70 with 19 digits, and `DECIMAL(38,0)` stored 1180591620717411303000 for 1180591620717411303424. Release 0.3.0 does too.

**Cause.** `Numbers.toDecimalFromText` took any text of more than 17 digits for an exact decimal.

**Fix.** From 2^53, longer text with an exponent is refused too if it is the nearest double, rounded to that length. That includes text without omitted digits, because numpy also rounds an integer array to doubles.

**Failed attempts.** None.

**Cost.** An exact decimal that has this form must be written without an exponent.

**Tests.** `LargeFloatTest.refusesTextOfALargeDoubleWithNineteenDigits` and `refusesLargeFloatForDecimal`.
