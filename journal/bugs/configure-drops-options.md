# `cluster configure` dropped earlier options, and wrote `http` URLs for nodes with TLS

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
A second run that added a node, without the first run's options, exited 0. Every config then had no TLS and no `retention`, and named
empty data directories under `/var/lib/lockstep`. With TLS, `cluster.json` had `http` URLs, to which `--dir` sends the admin token.

## Cause
The command started from the defaults instead of the options in `deployment.json`, and `ProcessSpec` knew only one scheme.

## Fix
As in `cluster up`, options that are not given keep their values. A node with `tls-certificate` gets an `https` URL.

## Failed attempts
None.

## Cost
To remove a node option, the operator edits `deployment.json`.

## Tests
`ClusterConfigureCommandTest.keepsOptionsThatAreNotGivenAgain` and `addressesNodeWithCertificateByHttps` failed without the fix.
