package dev.lockstep.server;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.storage.ConditionalPutProbe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the start of a node until the store answers and the cluster accepts its secret. Refuses it
 * beside a node of another storage format.
 */
public final class StartupChecks {
  private static final Logger LOG = LoggerFactory.getLogger(StartupChecks.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private StartupChecks() {}

  static void waitUntilPassed(NodeConfig config, Backends backends) {
    repeatWhileRetryable(backends.store()::verifyEndpoints);
    repeatWhileRetryable(() -> ConditionalPutProbe.checkStore(backends.store()));
    // It waits instead of exiting, so that nodes can be restarted one by one with a new secret.
    try (RpcClient client = new RpcClient(config.network().security(), MonotonicClock.SYSTEM)) {
      repeatWhileRetryable(
          () ->
              Membership.readCoordinatorAddress(backends.catalog()).ifPresent(client::checkSecret));
    }
    repeatWhileRetryable(() -> checkFormatVersions(backends.catalog()));
    String clusterSecret = config.network().security().clusterSecret();
    repeatWhileRetryable(() -> SecretVerifier.checkSecret(backends.catalog(), clusterSecret));
    repeatWhileRetryable(() -> Warehouse.fenceEarlierFormats(backends.catalog()));
    // Last, because it locks out the running nodes of release 0.1.0.
    repeatWhileRetryable(backends.catalog()::restrictAccess);
  }

  /**
   * Nodes of two formats cannot commit through each other's sequencer. After the conversion, an old
   * one can do nothing but keep this one from starting.
   */
  private static void checkFormatVersions(Catalog catalog) {
    List<Member> members = Membership.listIncompatibleMembers(catalog);
    if (members.isEmpty() || Warehouse.hasCurrentFormat(catalog)) {
      return;
    }
    // The entry of a killed node remains until its session expires, so this failure is retried.
    Member member = members.getFirst();
    checkListening(member);
    throw new LockstepException(
        ErrorCode.INVALID_REQUEST,
        "node %s at %s does not write formatVersion=%d; stop all nodes of its release, of which %d are registered, before starting this one"
            .formatted(member.name(), member.url(), FormatVersion.CURRENT, members.size()));
  }

  /** A node of another release may not speak this RPC protocol. */
  private static void checkListening(Member member) {
    HostAndPort address = HostAndPort.fromString(member.rpcAddress());
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()),
          Math.toIntExact(RETRY_INTERVAL.toMillis()));
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "node %s of another release is still registered at %s: %s"
              .formatted(member.name(), address, e),
          e);
    }
  }

  static void repeatWhileRetryable(Runnable step) {
    var _ =
        callWhileRetryable(
            () -> {
              step.run();
              return true;
            });
  }

  /** Repeats {@code step} after each retryable error, which it logs. */
  public static <T> T callWhileRetryable(Supplier<T> step) {
    while (true) {
      try {
        return step.get();
      } catch (LockstepException e) {
        if (!e.getCode().isRetryable() || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LOG.warn("not ready, and retrying: {}", e.getMessage());
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }
}
