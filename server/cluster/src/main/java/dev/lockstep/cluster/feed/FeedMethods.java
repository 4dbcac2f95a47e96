package dev.lockstep.cluster.feed;

import com.google.protobuf.Empty;
import dev.lockstep.cluster.proto.HeadMessage;
import dev.lockstep.cluster.proto.PreloadFilesRequest;
import dev.lockstep.cluster.proto.PushFilesRequest;
import dev.lockstep.cluster.proto.PushFilesResponse;
import dev.lockstep.cluster.proto.ReadHeadRequest;
import dev.lockstep.cluster.proto.ReadRangeRequest;
import dev.lockstep.cluster.proto.RelayRequest;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;

/** The calls that make up the feed. */
final class FeedMethods {
  /** From the sequencer to owners, while a pack is being stored. It may never be published. */
  static final RpcMethod<HeadMessage, Empty> PUSH_NODES =
      new RpcMethod<>("PushNodes", Codec.forBulkMessage(HeadMessage.parser()), Codec.EMPTY);

  /** From the sequencer to owners, after each publication that changes their datasets. */
  static final RpcMethod<HeadMessage, Empty> PUSH_HEAD =
      new RpcMethod<>("PushHead", Codec.forMessage(HeadMessage.parser()), Codec.EMPTY);

  /** From a writing node to owners, while the data pack is being stored. */
  static final RpcMethod<PushFilesRequest, PushFilesResponse> PUSH_FILES =
      new RpcMethod<>(
          "PushFiles",
          Codec.forBulkMessage(PushFilesRequest.parser()),
          Codec.forMessage(PushFilesResponse.parser()));

  /** From a compacting node to owners, between storing its outputs and committing them. */
  static final RpcMethod<PreloadFilesRequest, Empty> PRELOAD_FILES =
      new RpcMethod<>("PreloadFiles", Codec.forMessage(PreloadFilesRequest.parser()), Codec.EMPTY);

  /** To the sequencer: a linearizable read of the root pointer. */
  static final RpcMethod<ReadHeadRequest, HeadMessage> READ_HEAD =
      new RpcMethod<>(
          "ReadHead",
          Codec.forMessage(ReadHeadRequest.parser()),
          Codec.forMessage(HeadMessage.parser()));

  /** To the sequencer: part of a recent metadata pack. The response is empty on a miss. */
  static final RpcMethod<ReadRangeRequest, byte[]> READ_RANGE =
      new RpcMethod<>("ReadRange", Codec.forMessage(ReadRangeRequest.parser()), Codec.BYTES);

  private FeedMethods() {}

  /** From the sequencer to the node that sends one pack's pushes in its place. */
  static final RpcMethod<RelayRequest, Empty> RELAY =
      new RpcMethod<>("Relay", Codec.forBulkMessage(RelayRequest.parser()), Codec.EMPTY);
}
