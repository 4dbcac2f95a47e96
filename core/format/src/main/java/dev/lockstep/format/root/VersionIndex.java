package dev.lockstep.format.root;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Finds the root manifest of a retained version, by number or by time, in logarithmic work. */
public final class VersionIndex {
  /**
   * One version.
   *
   * @param root a weak reference
   * @param endMicros the time of the next version if that has expired, and otherwise its own
   */
  public record VersionRecord(long timestampMicros, NodeRef root, long endMicros) {
    public VersionRecord(long timestampMicros, NodeRef root) {
      this(timestampMicros, root, timestampMicros);
    }
  }

  /** Precedes every version, and can be converted to microseconds. */
  private static final Instant MIN_TIMESTAMP = Timestamps.toInstant(Long.MIN_VALUE);

  /** Summarized by the latest end. */
  public static final Tree<VersionRecord, Long> TREE =
      Tree.createForAscendingKeys(
          new TreeType<>(
              16,
              NodeCodec.ofLeaf(VersionIndex::encode, VersionIndex::decode),
              NodeCodec.<Long>ofLeaf(
                  micros -> Value.ofLong(micros).bytes(), bytes -> new Value(bytes).toLong()),
              VersionRecord::endMicros,
              Collections::max));

  private final NodeReader reader;
  private final Head head;

  public VersionIndex(NodeReader reader, Head head) {
    this.reader = reader;
    this.head = head;
  }

  public static ByteString toKey(long version) {
    return Value.ofLong(version).bytes();
  }

  public static long toVersion(ByteString key) {
    return new Value(key).toLong();
  }

  /**
   * Opens {@code version} if it is indexed. The caller must first make sure that it is retained.
   */
  public Optional<Snapshot> findSnapshot(long version) {
    return TREE.find(reader, head.versionIndex(), toKey(version))
        .map(found -> Snapshot.open(reader, version, found.root));
  }

  /** Returns the commit time of {@code version} if it is still indexed. */
  public Optional<Instant> findCommitTime(long version) {
    return TREE.find(reader, head.versionIndex(), toKey(version))
        .map(found -> Timestamps.toInstant(found.timestampMicros));
  }

  /** Returns up to {@code limit} indexed versions from {@code firstVersion} on, in order. */
  public List<Snapshot> listSnapshots(long firstVersion, int limit) {
    return TREE
        .list(reader, head.versionIndex(), toKey(firstVersion), _ -> true, _ -> true, limit)
        .stream()
        .map(item -> Snapshot.open(reader, toVersion(item.getKey()), item.getValue().root))
        .toList();
  }

  /**
   * Returns the version that was the latest at {@code timestamp} if it is still indexed, another
   * expired one if not, and -1 before the warehouse existed.
   */
  public long findVersionAt(Instant timestamp) {
    long micros = Timestamps.toMicros(Comparators.max(timestamp, MIN_TIMESTAMP));
    var later =
        TREE.list(
            reader,
            head.versionIndex(),
            ByteString.EMPTY,
            latest -> latest > micros,
            item -> item.endMicros > micros,
            1);
    if (later.isEmpty()) {
      return head.version();
    }
    long version = toVersion(later.getFirst().getKey());
    return later.getFirst().getValue().timestampMicros > micros ? version - 1 : version;
  }

  private static ByteString encode(VersionRecord version) {
    var proto =
        RootProtos.VersionRecord.newBuilder()
            .setTimestampMicros(version.timestampMicros)
            .addAllRoot(NodeRef.encode(version.root));
    if (version.endMicros != version.timestampMicros) {
      proto.setNextTimestampMicros(version.endMicros);
    }
    return proto.build().toByteString();
  }

  private static VersionRecord decode(ByteString bytes) {
    var proto = Messages.parse(RootProtos.VersionRecord.parser(), bytes);
    return new VersionRecord(
        proto.getTimestampMicros(),
        NodeRef.decodeAll(proto.getRootList()).getFirst(),
        proto.hasNextTimestampMicros()
            ? proto.getNextTimestampMicros()
            : proto.getTimestampMicros());
  }
}
