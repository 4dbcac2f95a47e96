package dev.lockstep.cluster;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.lockstep.cluster.rpc.PeerUnavailableException;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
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

  private final ObjectStore store;
  private final RpcClient client;
  private final String selfAddress;

  /** In a rolling upgrade, the sequencer can be of a release that lacks the method. */
  private final Cache<String, Boolean> rejectingAddresses =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

  private volatile boolean isProven;

  public SharedStoreCheck(
      ObjectStore store, RpcServer server, RpcClient client, String selfAddress) {
    this.store = store;
    this.client = client;
    this.selfAddress = selfAddress;
    server.registerMethod(
        HAS_PROBE,
        id ->
            BoolValue.of(
                store.findSize(ConditionalPutProbe.KEY_PREFIX + id.getValue()).isPresent()));
  }

  /**
   * Throws {@code INVALID_REQUEST} if the node at {@code address} answers, and has another store.
   */
  public void checkAtStart(String address) {
    try {
      checkPeer(address);
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      LOG.debug("the store is compared before the first sequencer request instead", e);
    }
  }

  /** Returns a transport that sends no request to a sequencer with another store. */
  public SequencerTransport guardTransport(SequencerTransport transport) {
    return new SequencerTransport() {
      @Override
      public byte[] sendRequest(String address, byte[] request) {
        checkPeer(address);
        return transport.sendRequest(address, request);
      }

      // A failed probe would make the node with the wrong store take over.
      @Override
      public byte[] sendProbe(String address, byte[] request) {
        return transport.sendProbe(address, request);
      }
    };
  }

  private void checkPeer(String address) {
    if (isProven
        || address.equals(selfAddress)
        || rejectingAddresses.getIfPresent(address) != null) {
      return;
    }
    try {
      // Spares the store a write for each retry against a dead sequencer.
      client.checkReachable(address, SILENCE_TIMEOUT);
      if (!findsProbe(address)) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "the sequencer at %s does not see what this node writes to %s, so one of them uses a copy; correct the store endpoint"
                .formatted(address, store.getLocation()));
      }
      isProven = true;
    } catch (PeerUnavailableException e) {
      if (!e.isRejected()) {
        throw e;
      }
      rejectingAddresses.put(address, true);
    }
  }

  private boolean findsProbe(String address) {
    String id = UUID.randomUUID().toString();
    String key = ConditionalPutProbe.KEY_PREFIX + id;
    store.putIfAbsent(key, new byte[1]);
    try {
      return client
          .call(address, HAS_PROBE, StringValue.of(id), TIMEOUT, SILENCE_TIMEOUT)
          .getValue();
    } finally {
      var _ = store.deleteObjects(List.of(key));
    }
  }
}
