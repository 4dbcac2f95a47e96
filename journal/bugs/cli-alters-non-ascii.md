# The CLI alters non-ASCII text and keys

- Ids: clients-4, clients-11
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

Without a locale, `Köln` in an argument or a partition directory was stored with U+FFFD. So were windows-1252 bytes on standard input, and `%F6` in a path. The keys `müller/7` and `möller/7` were one key, so the second commit was skipped.

## Cause

The JVM decodes arguments and file names by the locale. `new String` and `URLDecoder` replace malformed bytes. The JDK's HTTP client sends `?` for a non-ASCII character in a header.

## Fix

The launcher runs the JVM with `LC_ALL=C.UTF-8`. U+FFFD in an argument or a partition directory is refused, since the JVM offers no other sign of undecodable bytes. Standard input and percent escapes are decoded strictly. `--key` must be printable ASCII, as in the Java client.

## Failed attempts

None.

## Cost

Non-ASCII arguments in a Latin-1 locale are refused. SQL with a literal U+FFFD must come from a file or standard input.

## Tests

`CommandProcessTest.keepsNonAsciiTextOfArgumentsAndDirectories` and `refusesTextThatIsNotUtf8`, `AlteredValuesTest.refusesPartitionValueThatIsNotUtf8` and `ClientCommandsTest.refusesAKeyThatAHeaderWouldAlter` failed without the fix. `clients_cli_keys_collide.py` holds, and so does `clients_cli_corrupts_non_ascii.py`, also with `--base-version latest` added to its delete.
