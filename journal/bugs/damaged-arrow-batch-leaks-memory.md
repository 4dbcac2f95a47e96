# An Arrow batch that cannot be decompressed leaks native memory

- Status: fixed
- Ids: outside-1
- Rank: 2
- Found by: an independent tester (a model), testing formats against their specifications

## Symptom

Forty refused uploads of 32 MiB grew a node from 294 to 1,672 MiB.

## Cause

Arrow does not release all buffers of a batch whose decoding throws. The reader logged the allocator's report of that, and nothing freed the memory.

## Fix

`ReclaimingAllocator` records the allocations of a stream, and frees the remaining ones when the stream is closed. The Java client's staging uses the same reader.

## Failed attempts

None.

## Cost

One list element for each allocation; not measured.

## Tests

`InputMemoryTest.freesABatchThatCannotBeDecompressed`, for zstd and LZ4.
