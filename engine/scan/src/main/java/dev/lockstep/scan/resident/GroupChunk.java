package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.scan.file.FileHandle;
import java.util.List;

/**
 * The groups of a view that have one range of lookup keys. A group may occur in several levels.
 *
 * @param filter selects {@code keys}
 * @param levels batches on the heap, each sorted by the key and over twice as large as the next
 */
record GroupChunk(KeyRange keys, Filter filter, List<FileHandle> levels) {}
