package dev.lockstep.catalogserver;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.runtime.SlownessDetector;
import dev.lockstep.common.MonotonicClock;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges the delays of a {@link SlownessDetector} with the other members. A probe is one byte.
 * Its answer is the delay in nanoseconds, and whether the member serves and is not slow.
 */
final class MemberProbes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberProbes.class);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final GuardClient client;
  private final SlownessDetector detector;
  private final BooleanSupplier isServing;
  private final Map<MemberAddress, Link> links = new ConcurrentHashMap<>();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  MemberProbes(GuardClient client, SlownessDetector detector, BooleanSupplier isServing) {
    this.client = client;
    this.detector = detector;
    this.isServing = isServing;
  }

  /** Does nothing while the previous probe of {@code member} is in flight. Does not block. */
  void startProbe(MemberAddress member) {
    Link link = links.computeIfAbsent(member, Link::new);
    if (link.isProbing.compareAndSet(false, true)) {
      Thread.startVirtualThread(link::runProbe);
    }
  }

  /** Returns whether {@code member} has just reported that it serves and is not slow. */
  boolean isHealthy(MemberAddress member) {
    Link link = links.get(member);
    return link != null && link.isHealthy && !CLOCK.hasElapsed(link.answerNanos, TIMEOUT);
  }

  /** Takes ownership of an authenticated connection. */
  void adoptConnection(Socket socket, DataInputStream input) {
    sockets.add(socket);
    Thread.startVirtualThread(() -> answerProbes(socket, input));
  }

  private void answerProbes(Socket socket, DataInputStream input) {
    try {
      socket.setSoTimeout((int) IDLE_TIMEOUT.toMillis());
      while (!isClosed && input.read() >= 0) {
        boolean isHealthy = isServing.getAsBoolean() && !detector.isSlow();
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(Long.BYTES + 1)
                    .putLong(detector.getDelay().toNanos())
                    .put((byte) (isHealthy ? 1 : 0))
                    .array());
      }
    } catch (IOException e) {
      LOG.debug("probe connection ended: peer={}", socket.getInetAddress(), e);
    } finally {
      closeSocket(socket);
    }
  }

  private void closeSocket(Socket socket) {
    try (socket) {
      sockets.remove(socket);
    } catch (IOException e) {
      LOG.debug("cannot close a probe connection", e);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    sockets.forEach(this::closeSocket);
  }

  private record Connection(Socket socket, DataInputStream input) {}

  /** The connection to one member. Only the holder of {@link #isProbing} uses it. */
  private final class Link {
    private final MemberAddress member;
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private @Nullable Connection connection;
    private volatile boolean isHealthy;
    private volatile long answerNanos;

    Link(MemberAddress member) {
      this.member = member;
    }

    void runProbe() {
      try {
        Connection current = connection == null ? openConnection() : connection;
        connection = current;
        long startNanos = CLOCK.getNanos();
        current.socket.getOutputStream().write(0);
        Duration delay = Duration.ofNanos(current.input.readLong());
        isHealthy = current.input.readBoolean();
        answerNanos = CLOCK.getNanos();
        detector.recordProbe(member.toString(), CLOCK.getElapsedSince(startNanos), delay);
      } catch (IOException e) {
        LOG.debug("member={} did not answer a probe", member, e);
        isHealthy = false;
        if (connection != null) {
          closeSocket(connection.socket);
        }
        connection = null;
        Uninterruptibles.sleepUninterruptibly(TIMEOUT);
      } finally {
        isProbing.set(false);
      }
    }

    private Connection openConnection() throws IOException {
      Socket socket = client.sockets().createSocket();
      sockets.add(socket);
      try {
        if (isClosed) {
          throw new IOException("the member is stopping");
        }
        DataInputStream input =
            client.sendRequest(socket, member, GuardProtocol.OPEN_PROBE).input();
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return new Connection(socket, input);
      } catch (IOException e) {
        closeSocket(socket);
        throw e;
      }
    }
  }
}
