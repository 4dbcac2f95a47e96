package dev.lockstep.cluster;

import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.request.SequencerService;
import dev.lockstep.commit.request.SequencerTransport;
import java.time.Duration;

/** Carries the commit protocol's opaque messages between nodes. */
public final class SequencerRpc {
  private static final RpcMethod<byte[], byte[]> METHOD =
      new RpcMethod<>("Sequencer", Codec.BYTES, Codec.BYTES);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Below the time that a standby waits, so that callers are free when it takes over. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

  private SequencerRpc() {}

  public static SequencerTransport createTransport(RpcClient client) {
    return (address, request) -> client.call(address, METHOD, request, TIMEOUT, SILENCE_TIMEOUT);
  }

  public static void registerService(RpcServer server, SequencerService service) {
    server.registerMethod(METHOD, service::handleRequest);
  }
}
