package dev.lockstep.cluster;

import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.request.SequencerService;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.FormatVersion;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Carries the commit protocol's opaque messages between nodes. */
public final class SequencerRpc {
  /**
   * Named by the format version: a sequencer of another version would store a change set without
   * the fields that it does not know.
   */
  private static final RpcMethod<byte[], byte[]> METHOD =
      new RpcMethod<>("SequencerOfFormat" + FormatVersion.CURRENT, Codec.BYTES, Codec.BYTES);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /**
   * The event loop answers pings even while no handler can run, as when a disk blocks every carrier
   * thread, so silence does not reveal that stall. A handler takes up to 3 s to test the store.
   */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);

  /** Below the time that a standby waits, so that callers are free when it takes over. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

  private SequencerRpc() {}

  public static SequencerTransport createTransport(RpcClient client) {
    return new SequencerTransport() {
      @Override
      public byte[] sendRequest(String address, byte[] request) {
        return client.call(address, METHOD, request, TIMEOUT, SILENCE_TIMEOUT);
      }

      @Override
      public CompletableFuture<byte[]> startRequest(
          String address, byte[] request, Scheduler scheduler) {
        return client.startCall(address, METHOD, request, TIMEOUT, SILENCE_TIMEOUT);
      }

      @Override
      public byte[] sendProbe(String address, byte[] request) {
        return client.call(address, METHOD, request, PROBE_TIMEOUT, SILENCE_TIMEOUT);
      }
    };
  }

  public static void registerService(RpcServer server, SequencerService service) {
    server.registerMethod(METHOD, service::handleRequest);
  }
}
