package dev.lockstep.maintenance.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.storage.StoreLocation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;

/**
 * Looks for a paused node of the original before a restore in place. A running node deletes nothing
 * in a prefix that lacks its id, but a paused one may have checked the id already. See
 * journal/bugs/old-node-acts-during-restore-in-place.md.
 */
final class PausedNodeCheck {
  /** Above the time in which a transparent proxy closes a connection that it cannot forward. */
  static final Duration DEFAULT_RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** A TLS server responds too, with an alert or by closing the connection. */
  private static final String REQUEST = "GET /health HTTP/1.0\r\n\r\n";

  private final Scheduler scheduler;
  private final Duration responseTimeout;

  PausedNodeCheck(Scheduler scheduler, Duration responseTimeout) {
    this.scheduler = scheduler;
    this.responseTimeout = responseTimeout;
  }

  /** Throws {@code INVALID_REQUEST} if a node that wrote to {@code target} is paused. */
  void checkNodes(List<BackupManifest> manifests, StoreLocation target) {
    List<String> addresses =
        manifests.stream()
            .filter(manifest -> manifest.getWarehouseUri().equals(target.toString()))
            .flatMap(manifest -> manifest.getNodeAddressesList().stream())
            .distinct()
            .toList();
    List<String> pausedAddresses = scheduler.filterConcurrently(addresses, this::isPaused);
    if (!pausedAddresses.isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the original's nodes at %s accept connections but do not respond within %d s, and could delete restored objects of %s when they resume; kill them, or choose another prefix"
              .formatted(pausedAddresses, responseTimeout.toSeconds(), target));
    }
  }

  /** The kernel accepts connections for a paused process. */
  private boolean isPaused(String address) {
    HostAndPort node = HostAndPort.fromString(address);
    Socket socket = new Socket();
    boolean isConnected = false;
    try (socket) {
      socket.connect(
          new InetSocketAddress(node.getHost(), node.getPort()), (int) CONNECT_TIMEOUT.toMillis());
      isConnected = true;
      socket.setSoTimeout((int) responseTimeout.toMillis());
      socket.getOutputStream().write(REQUEST.getBytes(US_ASCII));
      var _ = socket.getInputStream().read();
      return false;
    } catch (IOException e) {
      // A machine that is gone also times out, and must not prevent the restore.
      return isConnected && e instanceof SocketTimeoutException;
    }
  }
}
