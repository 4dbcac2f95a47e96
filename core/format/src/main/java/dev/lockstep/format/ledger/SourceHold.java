package dev.lockstep.format.ledger;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the objects of {@code sourceVersion} for a table that shares one of its file indexes. The
 * ledger cannot tell that the table's versions need them, from {@code firstVersion} until it has
 * adopted all entries. See journal/shared-file-indexes.md.
 *
 * @param adoptedVersion the first version that needs no hold; 0 until there is one
 */
public record SourceHold(long tableId, long sourceVersion, long firstVersion, long adoptedVersion) {
  public static final Tree<SourceHold, TreeType.NoSummary> TREE =
      new Tree<>(
          TreeType.withoutSummary(
              64, NodeCodec.ofLeaf(SourceHold::toBytes, SourceHold::fromBytes)));

  public static List<SourceHold> listHolds(NodeReader reader, @Nullable NodeRef root) {
    return TREE.listRange(reader, root, ByteString.EMPTY, /* toKey= */ null, Integer.MAX_VALUE);
  }

  public ByteString getKey() {
    return Value.ofLong(tableId).bytes().concat(Value.ofLong(sourceVersion).bytes());
  }

  public boolean isAdopted() {
    return adoptedVersion > 0;
  }

  /** Returns the version after the last that needs this hold, or {@link Long#MAX_VALUE}. */
  public long getEndVersion() {
    return isAdopted() ? adoptedVersion : Long.MAX_VALUE;
  }

  public boolean isNeededBy(long version) {
    return firstVersion <= version && version < getEndVersion();
  }

  /**
   * Returns whether the versions of this hold may need the dropped {@code object}. Adoption
   * corrects the records of data files, so after it only metadata is held.
   */
  public boolean holdsObject(ObjectRecord object) {
    return object.firstVersion() <= sourceVersion
        && sourceVersion < object.droppedVersion()
        && (!isAdopted() || object.findPackId().isPresent());
  }

  private ByteString toBytes() {
    return RootProtos.SourceHold.newBuilder()
        .setTableId(tableId)
        .setSourceVersion(sourceVersion)
        .setFirstVersion(firstVersion)
        .setAdoptedVersion(adoptedVersion)
        .build()
        .toByteString();
  }

  private static SourceHold fromBytes(ByteString bytes) {
    var proto = Messages.parse(RootProtos.SourceHold.parser(), bytes);
    return new SourceHold(
        proto.getTableId(),
        proto.getSourceVersion(),
        proto.getFirstVersion(),
        proto.getAdoptedVersion());
  }
}
