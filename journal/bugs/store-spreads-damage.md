# The replicated store served and copied damaged content

- Ids: N4, N8b
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known limits of the store

## Symptom
One bit flipped on one member. After the other two disks had been replaced, one at a time, no intact copy was left.
Iceberg readers, which know nothing of the engine's checksums, got wrong values from a damaged copy. A truncated copy was
never rewritten, and a wrong CRC64NVME was accepted.

## Cause
A member took content from the first replica whose file had the right size.

## Fix
A version carries block checksums, so they are replicated with it. `VerifiedContent` checks each block and takes a bad one
from the next member, which also assembles an object whose copies are damaged in different blocks. The member with the bad
copy is told, checks it, and replaces it. Versions of earlier releases have no checksums; a copy of one is compared with its ETag.

Two cases needed a decision:

- If every copy of a block is damaged, catch-up copies the damaged bytes. Refusing would keep the member out forever, and
  the checksums still reveal the damage.
- The status of a GET leaves with the first bytes. So the first 16 MiB are checked before it, which is the most that the engine requests at once.

An Iceberg reader of an object without block checksums, or on another S3 server, still depends on the disk below it. Only `verify` checks those.

## Failed attempts
None.

## Cost
A GET reads its first 16 MiB twice, rounded to blocks of at least 64 KiB; from a peer, if the member has no replica. A PUT reads its
staged file once more. A register grows by up to 4 KiB. The time was not measured separately. Members of the previous release keep the new field.

## Tests
Nine of the ten cases of `DamagedContentTest`, and `S3CompatibilityTest.verifiesCrc64Nvme`, failed without the fix. Both reproductions hold.
