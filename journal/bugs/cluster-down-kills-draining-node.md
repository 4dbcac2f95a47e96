# `cluster down` killed a node before its drain had ended

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
An upload that needed 17 s more lost its connection after `cluster down`, and succeeded after a plain SIGTERM.

## Cause
`LocalCluster` sent SIGKILL after 15 s, but a node gives its requests 20 s.

## Fix
It waits 30 s, as the manual asks of a supervisor.

## Failed attempts
None.

## Cost
Stopping a process that hangs takes 15 s longer.

## Tests
`ClusterDrainTest` failed without the fix. The reproduction holds.
