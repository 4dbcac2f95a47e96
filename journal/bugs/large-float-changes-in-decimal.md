# A large double or float was stored in a DECIMAL column as another number

- Status: fixed
- Ids: connectors-5
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** The double 2^60 of a Parquet file became 1152921504606847000. So did the text `1.152921504606847e+18`.

**Cause.** The conversion parsed the shortest text of the value. Only integer columns checked for large floats.

**Fix.** DECIMAL refuses a double from 2^53 and a float from 2^24. It also refuses text whose exponent stands for omitted digits, unless a double equals that number.

**Failed attempts.** None.

**Cost.** `1e30` must be written with all its digits; `1e20` loads.

**Test.** `LargeFloatTest`.
