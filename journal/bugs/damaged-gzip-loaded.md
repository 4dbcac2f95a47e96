# Damaged gzip files are committed

- Ids: clients-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A gzipped Arrow file with a flipped bit loaded a wrong value. A CSV file of several members, damaged in a later header, loaded 100 of 1,000 rows.

## Cause

The Arrow reader stopped before the gzip trailer. `GZIPInputStream` takes an unreadable header for the end of its input.

## Fix

`GzipStream` decodes with Commons Compress, and limits the header, which that decoder holds in memory. The Arrow reader reads to the end of its input. It also refuses concatenated Arrow files, of which only the first was loaded.

## Failed attempts

None.

## Cost

Bytes after the last member, zero padding included, are refused. Speed was not measured.

## Tests

`DroppedInputTest.refusesDamageInALaterGzipMember`, `verifiesTheGzipChecksumOfAnArrowFile` and `refusesConcatenatedArrowFiles` failed without the fix. `clients_damaged_gzip_is_loaded.py` holds.
