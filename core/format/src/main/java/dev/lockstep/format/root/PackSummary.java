package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.proto.RootProtos;
import org.jspecify.annotations.Nullable;

/**
 * The trailer of a metadata pack, from which a lost catalog can be rebuilt.
 *
 * @param pointer the root pointer that publishes the pack
 * @param previous the root pointer that it replaces; null in the first pack
 */
public record PackSummary(RootPointer pointer, @Nullable RootPointer previous) {
  public ByteString toBytes() {
    return RootProtos.PackSummary.newBuilder()
        .setPointer(pointer.toBytes())
        .setPreviousPointer(previous == null ? ByteString.EMPTY : previous.toBytes())
        .build()
        .toByteString();
  }

  public static PackSummary read(PackId pack, byte[] content) {
    var proto =
        Messages.parse(
            RootProtos.PackSummary.parser(), PackTrailer.read(pack.getObjectKey(), content));
    return new PackSummary(
        RootPointer.fromBytes(proto.getPointer()),
        proto.getPreviousPointer().isEmpty()
            ? null
            : RootPointer.fromBytes(proto.getPreviousPointer()));
  }
}
