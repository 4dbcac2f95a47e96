# A node of the old catalog served stale reads, and disabled the restored cluster

- Ids: operator-4
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
An idle node outlived `catalog restore`. A tag created through it took the name of the restored cluster's next settings backup, after which no
node could start. It also answered latest reads from its old version indefinitely.

## Cause
The restore's fence stopped only metadata packs, and nothing else looked for it.

## Fix
A settings backup is refused if the fence exists. `RestoreWatch` looks for the fence every 5 s while the root does not change, and then stops the node.

A node that the operator failed to stop can therefore answer from the old version for up to 10 s after the fence, or for as long as it cannot reach the
store. Closing that would take a store request for every read.

## Failed attempts
None.

## Cost
One HEAD for each change of tags or of the period. Each node reads the latest root every 5 s, and sends a HEAD if it is unchanged.

## Tests
`ReplacedCatalogTest` failed without the fix. The reproduction holds.
