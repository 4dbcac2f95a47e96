package dev.lockstep.format.table;

import com.google.protobuf.ByteString;
import dev.lockstep.format.tree.Tree;

/**
 * The entries of a {@link SharedIndex} that their new table has not adopted yet. The ledger does
 * not count their references, and their nodes may be those of the source.
 *
 * @param beforeVersion the version that created the table. Its own entries are not older.
 * @param fromKey the entries before this key of the index have been adopted
 */
public record SharedEntries(long beforeVersion, ByteString fromKey) {
  public boolean contains(FileEntry entry) {
    return entry.getAddedVersion() < beforeVersion
        && Tree.KEY_ORDER.compare(entry.getKey().toBytes(), fromKey) >= 0;
  }
}
