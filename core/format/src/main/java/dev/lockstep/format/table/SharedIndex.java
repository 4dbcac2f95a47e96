package dev.lockstep.format.table;

import dev.lockstep.format.pack.NodeRef;

/**
 * The file index of a table at {@code sourceVersion}, which a clone takes by reference. See
 * journal/shared-file-indexes.md.
 *
 * @param backlog the entries in it that await their first compaction
 */
public record SharedIndex(NodeRef root, long sourceVersion, long backlog) {}
