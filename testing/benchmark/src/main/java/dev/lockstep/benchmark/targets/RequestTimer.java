package dev.lockstep.benchmark.targets;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Times one request at its {@link TimedSocket}, from the scheduled send to the last byte of the
 * response. Encoding happens before that time, and decoding after it. Times are those of {@link
 * System#nanoTime}. One thread at a time may use it.
 */
public final class RequestTimer {
  /** A parked thread wakes up about this late, because of the kernel's timer slack. */
  private static final long SPIN_NANOS = 150_000;

  private static final ScopedValue<RequestTimer> CURRENT = ScopedValue.newInstance();

  private final long scheduledNanos;
  private final SocketPoller poller;
  private Runnable sendListener = () -> {};
  private OptionalLong sendDelayNanos = OptionalLong.empty();
  private OptionalLong responseNanos = OptionalLong.empty();
  private long pollGapNanos;

  /** The unread bytes that had arrived by {@link #responseNanos}. */
  private int arrivedByteCount;

  public RequestTimer(long scheduledNanos, SocketPoller poller) {
    this.scheduledNanos = scheduledNanos;
    this.poller = poller;
  }

  /** Runs {@code listener} just before the current thread's timed request is sent, if ever. */
  public static void setSendListener(Runnable listener) {
    findCurrent().ifPresent(timer -> timer.sendListener = listener);
  }

  static Optional<RequestTimer> findCurrent() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** Runs {@code request}, which is sent no earlier than scheduled. */
  public <T> T timeRequest(boolean usesTimedSockets, Supplier<T> request) {
    if (!usesTimedSockets) {
      waitUntilDue();
    }
    return ScopedValue.where(CURRENT, this).call(request::get);
  }

  /** Returns the time until the last byte, or until now if no socket has timed the response. */
  public long getLatencyNanos() {
    return responseNanos.orElseGet(System::nanoTime) - scheduledNanos;
  }

  /** Returns the part of the latency by which the send was late, or the response noticed late. */
  public long getGeneratorDelayNanos() {
    return sendDelayNanos.orElse(0) + pollGapNanos;
  }

  long getScheduledNanos() {
    return scheduledNanos;
  }

  boolean isSent() {
    return sendDelayNanos.isPresent();
  }

  void sendRequest(OutputStream output, InputStream input, byte[] bytes) throws IOException {
    if (!poller.tryExchange(this, output, input, bytes)) {
      waitUntilDue();
      output.write(bytes);
    }
  }

  void recordSend() {
    sendDelayNanos = OptionalLong.of(System.nanoTime() - scheduledNanos);
    sendListener.run();
  }

  /** Records that {@code byteCount} bytes have arrived since {@code lastPollNanos}. */
  void recordArrival(int byteCount, long lastPollNanos) {
    long nowNanos = System.nanoTime();
    arrivedByteCount = byteCount;
    responseNanos = OptionalLong.of(nowNanos);
    pollGapNanos = nowNanos - lastPollNanos;
  }

  void recordRead(int byteCount) {
    if (byteCount > arrivedByteCount) {
      responseNanos = OptionalLong.of(System.nanoTime());
    }
    arrivedByteCount = Math.max(0, arrivedByteCount - byteCount);
  }

  private void waitUntilDue() {
    for (long remainingNanos; (remainingNanos = scheduledNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(remainingNanos - SPIN_NANOS);
    }
    recordSend();
  }
}
