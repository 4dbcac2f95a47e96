package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.format.proto.RootProtos.Head.ChildKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored form of a {@link Head}, whose payload names the kind of each child. */
final class HeadCodec implements NodeCodec<Head> {
  @Override
  public ByteString encode(Head head, List<NodeRef> children) {
    Map<ChildKind, @Nullable NodeRef> refs = new EnumMap<>(ChildKind.class);
    refs.put(ChildKind.ROOT_MANIFEST, head.root());
    refs.put(ChildKind.VERSION_INDEX, head.versionIndex());
    refs.put(ChildKind.LEDGER, head.ledger());
    refs.put(ChildKind.DROPPED_TABLES, head.droppedTables());
    refs.put(ChildKind.OUTCOMES, head.outcomes());
    refs.put(ChildKind.CONFLICT_INDEX, head.conflictIndex());
    refs.put(ChildKind.SOURCE_HOLDS, head.sourceHolds());
    var proto =
        RootProtos.Head.newBuilder()
            .setVersion(head.version())
            .setTimestampMicros(head.timestampMicros());
    refs.forEach(
        (kind, ref) -> {
          if (ref != null) {
            proto.addChildKinds(kind);
            children.add(ref);
          }
        });
    return proto.build().toByteString();
  }

  @Override
  public Head decode(ByteString payload, Iterator<NodeRef> children) {
    var proto = Messages.parse(RootProtos.Head.parser(), payload);
    Iterator<ChildKind> kinds = listChildKinds(proto).iterator();
    Map<ChildKind, NodeRef> refs = new EnumMap<>(ChildKind.class);
    while (children.hasNext()) {
      refs.put(kinds.hasNext() ? kinds.next() : ChildKind.UNRECOGNIZED, children.next());
    }
    // The next head would omit a skipped child, and cleanup would delete its nodes.
    if (refs.containsKey(ChildKind.UNRECOGNIZED)) {
      throw Messages.createUnknownKindError("child of Head");
    }
    return new Head(
        proto.getVersion(),
        proto.getTimestampMicros(),
        getRequiredChild(refs, ChildKind.ROOT_MANIFEST),
        getRequiredChild(refs, ChildKind.VERSION_INDEX),
        getRequiredChild(refs, ChildKind.LEDGER),
        refs.get(ChildKind.DROPPED_TABLES),
        refs.get(ChildKind.OUTCOMES),
        refs.get(ChildKind.CONFLICT_INDEX),
        refs.get(ChildKind.SOURCE_HOLDS));
  }

  /** Format versions 1 and 2 have flags instead, and any further child is the write summary. */
  private static List<ChildKind> listChildKinds(RootProtos.Head proto) {
    if (proto.getChildKindsCount() > 0) {
      return proto.getChildKindsList();
    }
    List<ChildKind> kinds =
        new ArrayList<>(
            List.of(ChildKind.ROOT_MANIFEST, ChildKind.VERSION_INDEX, ChildKind.LEDGER));
    if (proto.getHasDroppedTables()) {
      kinds.add(ChildKind.DROPPED_TABLES);
    }
    if (proto.getHasOutcomes()) {
      kinds.add(ChildKind.OUTCOMES);
    }
    kinds.add(ChildKind.WRITE_SUMMARY);
    return kinds;
  }

  private static NodeRef getRequiredChild(Map<ChildKind, NodeRef> refs, ChildKind kind) {
    NodeRef ref = refs.get(kind);
    if (ref == null) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED, "malformed metadata: the head has no child of kind=" + kind);
    }
    return ref;
  }
}
