# The sink changed a Decimal, a float and a Time

- Status: fixed
- Ids: sinks-5
- Rank: 2
- Found by: an independent tester (a model), testing the Kafka sink and file input

**Symptom.** A Decimal of 2^53 + 1 was rounded in a `DOUBLE` column, the float 123456792 became 123456790, an infinite float became text, and 24:00:00 became 00:00:00.

**Cause.** `ConnectValues` checked only a `Long` for rounding, and sent a float as its shortest text.

**Fix.** Every integer is checked. A float is widened exactly for a `DOUBLE`. A column of another type than `FLOAT` and `DOUBLE` refuses NaN and infinity. The end of the day stays 24:00:00.

**Failed attempts.** None.

**Cost.** The float 0.1 is now 0.10000000149011612 in a `DOUBLE` column, as in SQL.

**Test.** `RecordMappingTest.changesNoNumberOrTimeOfASchema`.
