# One session uses two time zone databases

- Ids: postgres-8
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

In Vancouver, a literal at 23:30 on a winter day of 2027 fell on the next date.

## Cause

Input and output used the JDK's zone rules, and casts used DuckDB's, which are newer.

## Fix

`EngineZoneRules` gives `java.time` a copy of DuckDB's rules, and the port resolves every zone through it. Generated SQL is unchanged, so views and stored
conditions keep their meaning. A Java function in place of `timezone` would have made them depend on each node's JDK.

## Failed attempts

The first resource held serialized `ZoneRules`, which a node's deserialization filter rejects. It is text now.

## Cost

A resource of 380 KB, which must be regenerated when a DuckDB upgrade changes a zone; the test then fails and writes the new file. A newer JDK no longer updates the port's rules.

## Tests

`ValueSemanticsTest.readsComputesAndPrintsWithTheSameZoneRules` failed without the fix. `EngineZoneRulesTest` compares every zone with DuckDB. The reproduction holds.
