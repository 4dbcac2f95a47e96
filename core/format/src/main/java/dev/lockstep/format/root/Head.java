package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one root swap publishes: the latest version, and the state that spans versions.
 *
 * @param droppedTables tables whose files have yet to be released in the ledger
 * @param outcomes the idempotency outcomes, whose layout the commit protocol defines
 * @param writeSummary the commit protocol's summary of the latest writes, always in the head's pack
 */
public record Head(
    long version,
    long timestampMicros,
    NodeRef root,
    NodeRef versionIndex,
    NodeRef ledger,
    @Nullable NodeRef droppedTables,
    @Nullable NodeRef outcomes,
    @Nullable NodeRef writeSummary) {
  public static final NodeCodec<Head> CODEC =
      new NodeCodec<>() {
        @Override
        public ByteString encode(Head head, List<NodeRef> children) {
          children.addAll(List.of(head.root, head.versionIndex, head.ledger));
          Stream.of(head.droppedTables, head.outcomes, head.writeSummary)
              .filter(Objects::nonNull)
              .forEach(children::add);
          return RootProtos.Head.newBuilder()
              .setVersion(head.version)
              .setTimestampMicros(head.timestampMicros)
              .setHasDroppedTables(head.droppedTables != null)
              .setHasOutcomes(head.outcomes != null)
              .build()
              .toByteString();
        }

        @Override
        public Head decode(ByteString payload, Iterator<NodeRef> children) {
          var proto = Messages.parse(RootProtos.Head.parser(), payload);
          return new Head(
              proto.getVersion(),
              proto.getTimestampMicros(),
              children.next(),
              children.next(),
              children.next(),
              proto.getHasDroppedTables() ? children.next() : null,
              proto.getHasOutcomes() ? children.next() : null,
              children.hasNext() ? children.next() : null);
        }
      };

  public static Head read(NodeReader reader, RootPointer pointer) {
    return reader.read(pointer.head(), CODEC);
  }
}
