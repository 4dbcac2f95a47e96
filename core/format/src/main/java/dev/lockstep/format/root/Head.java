package dev.lockstep.format.root;

import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one root swap publishes: the latest version, and the state that spans versions.
 *
 * @param droppedTables tables whose files have yet to be released in the ledger
 * @param outcomes the idempotency outcomes, whose layout the commit protocol defines
 * @param conflictIndex the root of the commit protocol's index of writes, always in the head's pack
 * @param sourceHolds the versions whose objects clones need beyond their records in the ledger
 */
public record Head(
    long version,
    long timestampMicros,
    NodeRef root,
    NodeRef versionIndex,
    NodeRef ledger,
    @Nullable NodeRef droppedTables,
    @Nullable NodeRef outcomes,
    @Nullable NodeRef conflictIndex,
    @Nullable NodeRef sourceHolds) {
  public static final NodeCodec<Head> CODEC = new HeadCodec();

  public List<SourceHold> listSourceHolds(NodeReader reader) {
    return SourceHold.listHolds(reader, sourceHolds);
  }

  public static Head read(NodeReader reader, RootPointer pointer) {
    pointer.checkFeatures();
    return reader.read(pointer.head(), CODEC);
  }
}
