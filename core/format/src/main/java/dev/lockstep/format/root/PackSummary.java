package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.proto.RootProtos;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The trailer of a metadata pack, from which a lost catalog can be rebuilt.
 *
 * @param pointer the root pointer that publishes the pack
 * @param previous the root pointer that it replaces; null in the first pack
 * @param publishedVersion a version that was published before the pack was sealed; empty in format
 *     version 1
 */
public record PackSummary(
    RootPointer pointer, @Nullable RootPointer previous, OptionalLong publishedVersion) {
  public ByteString toBytes() {
    var proto =
        RootProtos.PackSummary.newBuilder()
            .setPointer(pointer.toBytes())
            .setPreviousPointer(previous == null ? ByteString.EMPTY : previous.toBytes());
    publishedVersion.ifPresent(proto::setPublishedVersion);
    return proto.build().toByteString();
  }

  public static PackSummary read(PackId pack, byte[] content) {
    var proto =
        Messages.parse(
            RootProtos.PackSummary.parser(), PackTrailer.read(pack.getObjectKey(), content));
    return new PackSummary(
        RootPointer.fromBytes(proto.getPointer()),
        proto.getPreviousPointer().isEmpty()
            ? null
            : RootPointer.fromBytes(proto.getPreviousPointer()),
        proto.hasPublishedVersion()
            ? OptionalLong.of(proto.getPublishedVersion())
            : OptionalLong.empty());
  }
}
