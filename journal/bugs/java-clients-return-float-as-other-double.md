# The Java clients returned a FLOAT as another number

- Status: fixed
- Ids: tclients-6
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A stored 0.1f came back as the `Double` 0.1. As a parameter it matched no row, and `DELETE ... WHERE score > $1` with the maximum deleted the row of the maximum.

**Cause.** JSON has the shortest text of the float, which the clients parsed as a double.

**Fix.** `FloatValues` parses that text as a float and widens it, also in lists, structs and the values of maps. The class is still `Double`. The Python client reads Arrow and was right. The CLI only prints the text, which as a SQL literal matches its row.

**Failed attempts.** None. Narrowing the parsed double would round 7.038531e-26 twice.

**Cost.** The value prints with more digits, and a DECIMAL column refuses it as a row value; `floatValue()` gives the short form.

**Test.** `HttpOnlyClientTest.returnsTheExactValueOfAFloat` and `returnsTheExactValueOfANestedFloat`.
