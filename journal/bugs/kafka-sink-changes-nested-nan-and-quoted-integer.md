# The Kafka sink stored a nested NaN as text, and rounded a quoted integer

- Status: fixed
- Ids: tclients-7
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A struct with NaN became `{"v":"NaN"}` in a JSON column. A DOUBLE column stored `"9007199254740993"` and `9007199254740993.0` as ...992.

**Cause.** Only top-level values were checked for NaN, and only numbers without a fraction for rounding.

**Fix.** Both records are invalid. A number with an exponent still takes the nearest double.

**Failed attempts and cost.** None.

**Test.** `RecordMappingTest.refusesNestedNanAndOtherNotationsOfARoundedInteger`.
