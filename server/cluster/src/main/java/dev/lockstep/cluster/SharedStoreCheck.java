package dev.lockstep.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.lockstep.cluster.rpc.PeerUnavailableException;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that this node writes to the sequencer's store, and not to a copy at another endpoint. A
 * copy can hold every existing object, so the proof is a new one that the sequencer must find.
 */
public final class SharedStoreCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SharedStoreCheck.class);
  private static final RpcMethod<StringValue, BoolValue> HAS_PROBE =
      new RpcMethod<>(
          "HasProbe", Codec.forMessage(StringValue.parser()), Codec.forMessage(BoolValue.parser()));
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

  /** What a peer could tell about this node's store. */
  public enum Result {
    SAME_STORE,
    UNKNOWN
  }

  private final ObjectStore store;
  private final RpcClient client;
  private final String selfAddress;

  private volatile BooleanSupplier isSequencer = () -> false;

  /** A proof ends when the store restarts, because it can restart on an older copy. */
  private volatile long provenStartCount = -1;

  public SharedStoreCheck(
      ObjectStore store, RpcServer server, RpcClient client, String selfAddress) {
    this(store, client, selfAddress);
    server.registerMethod(HAS_PROBE, this::handleProbe);
  }

  private SharedStoreCheck(ObjectStore store, RpcClient client, String selfAddress) {
    this.store = store;
    this.client = client;
    this.selfAddress = selfAddress;
  }

  /** Returns the check of a node that has no RPC server yet. */
  public static SharedStoreCheck createWithoutServer(ObjectStore store, RpcClient client) {
    return new SharedStoreCheck(store, client, "");
  }

  /** Until {@code isSequencer} is true, this node confirms no other node's store. */
  public void setSequencerStatus(BooleanSupplier isSequencer) {
    this.isSequencer = isSequencer;
  }

  /**
   * Throws {@code INVALID_REQUEST} if a sequencer at {@code address} answers, and has another
   * store.
   */
  @CanIgnoreReturnValue
  public Result checkIfReachable(String address) {
    try {
      return checkPeer(address);
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      LOG.debug("the store is compared later, and before any sequencer request", e);
      return Result.UNKNOWN;
    }
  }

  /** Returns a transport that sends no request to a sequencer with another store. */
  public SequencerTransport guardTransport(SequencerTransport transport) {
    return new SequencerTransport() {
      @Override
      public byte[] sendRequest(String address, byte[] request) {
        var _ = checkPeer(address);
        return transport.sendRequest(address, request);
      }

      @Override
      public CompletableFuture<byte[]> startRequest(
          String address, byte[] request, Scheduler scheduler) {
        return store.getServerStartCount() == provenStartCount
            ? transport.startRequest(address, request, scheduler)
            : SequencerTransport.super.startRequest(address, request, scheduler);
      }

      // A failed probe would make the node with the wrong store take over.
      @Override
      public byte[] sendProbe(String address, byte[] request) {
        return transport.sendProbe(address, request);
      }
    };
  }

  /** A node on a copy can hold the lease too, but cannot start a term. */
  private BoolValue handleProbe(StringValue id) {
    if (!isSequencer.getAsBoolean()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the node is not the sequencer");
    }
    return BoolValue.of(store.findSize(ConditionalPutProbe.KEY_PREFIX + id.getValue()).isPresent());
  }

  private Result checkPeer(String address) {
    long startCount = store.getServerStartCount();
    boolean isProven = startCount == provenStartCount;
    if (isProven || address.equals(selfAddress)) {
      return isProven ? Result.SAME_STORE : Result.UNKNOWN;
    }
    try {
      // Spares the store a write for each request to a node that cannot confirm it.
      var _ = sendProbeId(address, UUID.randomUUID().toString());
      if (!findsProbe(address)) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "the sequencer at %s does not see what this node writes to %s, so one of them uses a copy; correct the store endpoint"
                .formatted(address, store.getLocation()));
      }
      provenStartCount = startCount;
      return Result.SAME_STORE;
    } catch (PeerUnavailableException e) {
      if (!e.isRejected()) {
        throw e;
      }
      return Result.UNKNOWN;
    }
  }

  private boolean sendProbeId(String address, String id) {
    return client.call(address, HAS_PROBE, StringValue.of(id), TIMEOUT, SILENCE_TIMEOUT).getValue();
  }

  private boolean findsProbe(String address) {
    String id = UUID.randomUUID().toString();
    String key = ConditionalPutProbe.KEY_PREFIX + id;
    store.putIfAbsent(key, new byte[1]);
    try {
      return sendProbeId(address, id);
    } finally {
      var _ = store.deleteObjects(List.of(key));
    }
  }
}
