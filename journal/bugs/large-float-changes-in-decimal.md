# A large double or float was stored in a DECIMAL column as another number

- Status: fixed
- Ids: connectors-5, retest-ingest-3, retest-ingest-4
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The double 2^60 of a Parquet file became 1152921504606847000. So did the text `1.152921504606847e+18`.

**Cause.** The conversion parsed the shortest text of the value. Only integer columns checked for large floats.

**Fix.** DECIMAL refuses a double from 2^53 and a float from 2^24. From 2^53 it also refuses text of at most 17 significant digits that has an exponent, or a final `.0` for a column without decimal places. `LockstepHttpClient` sends a large `BigDecimal` with all its digits.

**Failed attempts.** The first fix accepted any text that a double equals. A second tester showed that pandas' `1.152921505e+18` for 2^60 passed, and that the exact `BigDecimal` `1.234567891E+21` of `LockstepHttpClient` was refused.

**Cost.** `1e20` must be written with all its digits, also by other writers of exact decimals, such as Jackson and the HTTP client of 0.3.0. Their text cannot be told from that of a double. Nor can `9007199254740992.0` from an exact decimal, which [is refused too](text-with-two-readings-loads.md).

**Test.** `LargeFloatTest`, `HttpOnlyClientTest.storesDecimalWithNegativeScale`.
