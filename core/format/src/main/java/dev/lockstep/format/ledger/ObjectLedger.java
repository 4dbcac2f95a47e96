package dev.lockstep.format.ledger;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.tree.Tree;
import dev.lockstep.format.tree.TreeType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ledger. It is ordered by first version, so new objects share the rightmost path, and
 * its summaries lead to the garbage without a walk over what is live.
 */
public final class ObjectLedger {
  static final Tree<ObjectRecord, LedgerSummary> TREE =
      Tree.createForAscendingKeys(
          new TreeType<>(
              12,
              NodeCodec.<ObjectRecord>ofLeaf(
                  object -> object.toProto().toByteString(),
                  bytes ->
                      ObjectRecord.fromProto(
                          Messages.parse(RootProtos.ObjectRecord.parser(), bytes))),
              LedgerSummary.CODEC,
              LedgerSummary::of,
              summaries -> summaries.stream().reduce(LedgerSummary::merge).orElseThrow()));

  private static final int NODES_PER_READ = 64;

  private final NodeReader reader;
  private final @Nullable NodeRef root;

  public ObjectLedger(NodeReader reader, @Nullable NodeRef root) {
    this.reader = reader;
    this.root = root;
  }

  static ByteString toKey(long firstVersion, String objectKey) {
    byte[] hash =
        Hashing.farmHashFingerprint64().hashString(objectKey, StandardCharsets.UTF_8).asBytes();
    return Value.ofLong(firstVersion).bytes().concat(UnsafeByteOperations.unsafeWrap(hash));
  }

  public LedgerSummary getSummary() {
    return TREE.findSummary(reader, root).orElseThrow();
  }

  /**
   * Returns up to {@code limit} records that follow {@code previous}, or the first ones if it is
   * null.
   */
  public List<ObjectRecord> listAfter(@Nullable ObjectRecord previous, int limit) {
    return list(previous, _ -> true, _ -> true, limit);
  }

  /** Returns this ledger's record of the object that {@code other} describes. */
  public Optional<ObjectRecord> findRecordOf(ObjectRecord other) {
    return TREE.find(reader, root, toKey(other.firstVersion(), other.objectKey()));
  }

  /**
   * Visits, in pages, the records of the leaves that were written after the pack {@code sequence}.
   */
  public void visitLeavesAfter(long sequence, Consumer<List<ObjectRecord>> visitor) {
    visitLeavesAfter(Stream.ofNullable(root), sequence, visitor);
  }

  private void visitLeavesAfter(
      Stream<NodeRef> refs, long sequence, Consumer<List<ObjectRecord>> visitor) {
    List<NodeRef> changed = refs.filter(ref -> ref.pack().sequence() > sequence).toList();
    for (List<NodeRef> batch : Lists.partition(changed, NODES_PER_READ)) {
      List<Node> nodes = reader.readNodes(batch);
      visitor.accept(nodes.stream().flatMap(node -> TREE.getValues(node).stream()).toList());
      visitLeavesAfter(
          nodes.stream().flatMap(node -> TREE.getSubtrees(node).keySet().stream()),
          sequence,
          visitor);
    }
  }

  /** Returns all records whose first version is {@code version} or later. */
  public List<ObjectRecord> listSince(long version) {
    return listSince(version, Integer.MAX_VALUE);
  }

  /** Returns the first {@code limit} records of {@link #listSince(long)}. */
  public List<ObjectRecord> listSince(long version, int limit) {
    return TREE
        .list(reader, root, Value.ofLong(version).bytes(), _ -> true, _ -> true, limit)
        .stream()
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * As {@link #listAfter}, for the objects that were dropped at or before {@code version} and pass
   * {@code filter}.
   */
  public List<ObjectRecord> listDropped(
      @Nullable ObjectRecord previous, long version, Predicate<ObjectRecord> filter, int limit) {
    return list(previous, summary -> summary.minDroppedVersion() <= version, filter, limit);
  }

  /**
   * Returns up to {@code limit} metadata objects that are not yet dropped, and older than all that
   * {@code head} uses.
   */
  List<ObjectRecord> listUnreferencedPacks(NodeRef head, int limit) {
    return list(null, summary -> summary.hasUnreferencedPack(head), _ -> true, limit);
  }

  /** Returns the metadata objects whose nodes {@code head} may use. */
  public List<ObjectRecord> listReferencedPacks(NodeRef head) {
    return list(
        null,
        summary -> Math.min(summary.oldestPack(), summary.oldestCheckpoint()) != NodeRef.NONE,
        object -> !LedgerSummary.of(object).hasUnreferencedPack(head),
        Integer.MAX_VALUE);
  }

  /** Returns the checkpoints up to {@code maxSequence} that are not dropped. */
  public List<ObjectRecord> listCheckpoints(long maxSequence) {
    return list(
        null, summary -> summary.oldestCheckpoint() <= maxSequence, _ -> true, Integer.MAX_VALUE);
  }

  private List<ObjectRecord> list(
      @Nullable ObjectRecord previous,
      Predicate<LedgerSummary> summaryFilter,
      Predicate<ObjectRecord> filter,
      int limit) {
    ByteString fromKey =
        previous == null
            ? ByteString.EMPTY
            : toKey(previous.firstVersion(), previous.objectKey())
                .concat(ByteString.copyFrom(new byte[1]));
    return TREE
        .list(
            reader,
            root,
            fromKey,
            summaryFilter,
            object -> summaryFilter.test(LedgerSummary.of(object)) && filter.test(object),
            limit)
        .stream()
        .map(Map.Entry::getValue)
        .toList();
  }
}
