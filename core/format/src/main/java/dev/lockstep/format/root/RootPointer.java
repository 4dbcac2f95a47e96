package dev.lockstep.format.root;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.RootProtos;

/**
 * The value that the catalog holds and that a commit swaps.
 *
 * @param root the root manifest of {@code version}. The head has it too; repeating it saves readers
 *     a GET.
 * @param requiredFeatures the features that any commit has used. Decoding keeps unknown ones, so
 *     that the witnesses need no upgrade for a feature.
 */
public record RootPointer(long version, NodeRef root, NodeRef head, FeatureSet requiredFeatures) {
  /** Throws unless this release can read and change the warehouse at this pointer. */
  public void checkFeatures() {
    requiredFeatures.checkSupported("the warehouse", ErrorCode.INTERNAL);
  }

  /**
   * Returns the sequence of the pack that holds the head. Unlike the version, every swap increases
   * it.
   */
  public long getSequence() {
    return head.pack().sequence();
  }

  public ByteString toBytes() {
    return RootProtos.RootPointer.newBuilder()
        .setFormatVersion(FormatVersion.CURRENT)
        .setVersion(version)
        .addAllRoot(NodeRef.encode(root))
        .addAllHead(NodeRef.encode(head))
        .setRequiredFeatures(requiredFeatures.bits())
        .build()
        .toByteString();
  }

  public static RootPointer fromBytes(ByteString bytes) {
    var proto = Messages.parse(RootProtos.RootPointer.parser(), bytes);
    FormatVersion.checkSupported(proto.getFormatVersion());
    return new RootPointer(
        proto.getVersion(),
        NodeRef.decodeAll(proto.getRootList()).getFirst(),
        NodeRef.decodeAll(proto.getHeadList()).getFirst(),
        new FeatureSet(proto.getRequiredFeatures()));
  }
}
