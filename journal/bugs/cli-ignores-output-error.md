# Commands exit with 0 when their output cannot be written

- Ids: clients-12, operator-10
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

On a full disk, `lockstep sql > FILE` and `token create` wrote nothing and exited with 0.

## Cause

`PrintWriter` and `System.out` swallow an `IOException`.

## Fix

`LockstepCommand` checks both after every command. The message says that the command's changes remain in effect.

## Failed attempts

None.

## Cost

A pipe that is closed early, as by `head`, also gives exit code 1.

## Tests

`CommandProcessTest.failsIfTheOutputCannotBeWritten` failed without the fix. `clients_cli_ignores_write_error.py` and `operator_output_error_exits_zero.py` hold.
