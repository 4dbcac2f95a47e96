# The Python client stored a Timestamp outside the years 1 to 9999 in 1972

- Status: fixed
- Ids: tclients-2
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A `pd.Timestamp` of the year 12000 in an object column, a dict or a list committed as 1972.

**Cause.** pyarrow reads the fields of the base class `datetime`, where pandas keeps a placeholder year.

**Fix.** Such an object raises `ValueError`. A `datetime64` column still loads these years.

**Failed attempts and cost.** None.

**Test.** `test_rejects_timestamp_object_outside_datetime_range`.
