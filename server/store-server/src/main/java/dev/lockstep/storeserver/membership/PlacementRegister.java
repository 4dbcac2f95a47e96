package dev.lockstep.storeserver.membership;

import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.replication.Keyspace;
import dev.lockstep.storeserver.replication.LocalMember;
import dev.lockstep.storeserver.replication.Write;
import java.io.IOException;
import java.io.InputStream;

/** The key that orders the changes of the placement. It is absent in the first epoch. */
final class PlacementRegister {
  private static final ByteString KEY = ByteString.copyFromUtf8("m/placement");

  private final LocalMember member;
  private final Keyspace keyspace;

  PlacementRegister(LocalMember member) {
    this.member = member;
    this.keyspace = member.getKeyspace();
  }

  /**
   * Stores and adopts {@code next}, if it follows the stored epoch. Otherwise this member adopts
   * the stored placement, and the result is false.
   */
  boolean tryAdvance(Placement next) throws IOException {
    ObjectVersion current = keyspace.readVersion(KEY);
    Placement stored =
        current.getExists() ? readPlacement(current) : Placement.getDefaultInstance();
    var _ = member.exchangeStatus(stored);
    if (stored.getEpoch() != next.getEpoch() - 1) {
      return false;
    }
    Placement placement =
        next.getStoreIdsCount() > 0
            ? next
            : next.toBuilder().addAllStoreIds(member.fetchStoreIds()).build();
    StagedContent content = new StagedContent.Inline(placement.toByteString());
    ObjectVersion version =
        ObjectVersion.newBuilder()
            .setId(ContentFiles.generateId())
            .setExists(true)
            .setSize(content.size())
            .addAllBlockChecksums(
                ContentChecksums.computeChecksums(content.asByteSource(), content.size()))
            .build();
    if (!keyspace.applyWrite(
        new Write(KEY, version, content, found -> found.getId().equals(current.getId())))) {
      return false;
    }
    var _ = member.exchangeStatus(placement);
    return true;
  }

  private Placement readPlacement(ObjectVersion version) throws IOException {
    try (InputStream content = keyspace.openContent(KEY, version, 0, version.getSize())) {
      return Placement.parseFrom(content);
    }
  }
}
