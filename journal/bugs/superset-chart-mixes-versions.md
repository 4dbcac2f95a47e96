# The Superset hook mixes versions in a chart, or never advances

- Ids: leads-11
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the remaining leads

## Symptom

The second query of a slow chart read a newer version. A dashboard whose refreshes paused for less than 3 s kept its first version.

## Cause

Each query looked up the refresh anew, and only a pause ended a refresh.

## Fix

A request keeps its timestamp. A refresh also ends when one of its charts is requested again, and after 10 minutes.

## Failed attempts

None.

## Cost

The hook has a new table in Superset's metadata database.

## Tests

Three of the four tests in `test_superset_refreshes.py` failed without the fix. The reproduction holds.
