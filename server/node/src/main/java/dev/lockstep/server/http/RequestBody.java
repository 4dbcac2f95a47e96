package dev.lockstep.server.http;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.server.service.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.InputStream;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request. The event loop fills a bounded buffer, which the handler's thread reads.
 */
final class RequestBody {
  private static final int MAX_BUFFERED_BYTES = 128 << 10;

  /**
   * A large body gets a larger buffer while {@link #READ_AHEAD_BYTES} last. Each time the buffer is
   * empty, the handler waits for the whole run queue of a busy node.
   */
  private static final int MAX_READ_AHEAD_BYTES = 4 << 20;

  private static final Semaphore READ_AHEAD_BYTES =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 32, 0, 256 << 20));

  /** Bounds the number of tiny chunks in the buffer. */
  private static final int CHUNK_OVERHEAD_BYTES = 256;

  private static final long MAX_BYTES_TO_KEEP_ALIVE = 1 << 20;
  private static final long UNKNOWN_LENGTH = -1;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  private enum State {
    RECEIVING,
    COMPLETE,
    FAILED
  }

  private final HttpConnection connection;
  private final long declaredLength;
  private final Queue<ByteBuf> chunks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger bufferedBytes = new AtomicInteger();
  private final AtomicInteger readAheadBytes = new AtomicInteger();
  private final Semaphore events = new Semaphore(0);
  private volatile State state;

  /** Whether the client holds back the body until it gets "100 Continue". */
  private volatile boolean isAwaitingContinue;

  private volatile long endNanos;
  private boolean isDiscarding;

  RequestBody(HttpRequest head, HttpConnection connection) {
    boolean isWellFormed = head.decoderResult().isSuccess();
    this.connection = connection;
    this.declaredLength =
        isWellFormed ? HttpUtil.getContentLength(head, UNKNOWN_LENGTH) : UNKNOWN_LENGTH;
    this.state = isWellFormed ? State.RECEIVING : State.FAILED;
    this.isAwaitingContinue = HttpUtil.is100ContinueExpected(head);
  }

  /** Opens the body. A declared length above {@code limit} is refused before anything is read. */
  InputStream openStream(Limits limit) {
    limit.checkValue(declaredLength);
    int byteCount = Math.clamp(declaredLength - MAX_BUFFERED_BYTES, 0, MAX_READ_AHEAD_BYTES);
    if (byteCount > 0 && !hasEnded() && READ_AHEAD_BYTES.tryAcquire(byteCount)) {
      readAheadBytes.addAndGet(byteCount);
      connection.getChannel().eventLoop().execute(connection::updateReading);
    }
    return new LimitedInputStream(new BodyStream(), limit);
  }

  /** Drops the unread rest, and throws unless the client has sent the whole body. */
  void skipRest() {
    long skippedBytes = 0;
    for (ByteBuf chunk = awaitChunk(); chunk != null; chunk = awaitChunk()) {
      skippedBytes += chunk.readableBytes();
      Limits.MAX_JSON_BODY_BYTES.checkValue(skippedBytes);
      consumeBytes(chunk, chunk.readableBytes());
    }
  }

  boolean hasEnded() {
    return state != State.RECEIVING;
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  long getEndNanos() {
    checkState(isComplete(), "the body is incomplete");
    return endNanos;
  }

  /** Returns whether the rest is short enough to read it and keep the connection. */
  boolean allowsKeepAlive() {
    return switch (state) {
      case COMPLETE -> true;
      case FAILED -> false;
      case RECEIVING ->
          !isAwaitingContinue
              && declaredLength != UNKNOWN_LENGTH
              && declaredLength <= MAX_BYTES_TO_KEEP_ALIVE;
    };
  }

  /** Reading continues after the end, because only a read reveals that the client has left. */
  boolean isBufferFull() {
    return !hasEnded() && bufferedBytes.get() >= getCapacity();
  }

  private int getCapacity() {
    return MAX_BUFFERED_BYTES + readAheadBytes.get();
  }

  /** Takes ownership of {@code content}. For the event loop. */
  void addContent(HttpContent content) {
    if (isDiscarding || !content.content().isReadable()) {
      content.release();
    } else {
      bufferedBytes.addAndGet(CHUNK_OVERHEAD_BYTES + content.content().readableBytes());
      chunks.add(content.content());
    }
    if (content instanceof LastHttpContent && !hasEnded()) {
      endNanos = MonotonicClock.SYSTEM.getNanos();
      state = content.decoderResult().isSuccess() ? State.COMPLETE : State.FAILED;
    }
    events.release();
  }

  /** Records that the client sends nothing more. For the event loop. */
  void endInput() {
    if (!hasEnded()) {
      state = State.FAILED;
      events.release();
    }
  }

  /** Drops buffered and later content. For the event loop, after the handler has returned. */
  void discardRest() {
    isDiscarding = true;
    for (ByteBuf chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
      chunk.release();
    }
    bufferedBytes.set(0);
    READ_AHEAD_BYTES.release(readAheadBytes.getAndSet(0));
  }

  /** Returns the first chunk, or null at the end of the body. */
  private @Nullable ByteBuf awaitChunk() {
    if (isAwaitingContinue) {
      isAwaitingContinue = false;
      var _ =
          connection
              .getChannel()
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    while (true) {
      events.drainPermits();
      // Read before the queue, because the last chunk is added before the state changes.
      State observedState = state;
      ByteBuf chunk = chunks.peek();
      if (chunk != null || observedState == State.COMPLETE) {
        return chunk;
      }
      if (observedState == State.FAILED
          || !Uninterruptibles.tryAcquireUninterruptibly(events, READ_TIMEOUT)) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST, "the request body is incomplete or malformed");
      }
    }
  }

  private void consumeBytes(ByteBuf chunk, int byteCount) {
    int freedBytes = byteCount;
    if (!chunk.skipBytes(byteCount).isReadable()) {
      chunks.remove().release();
      freedBytes += CHUNK_OVERHEAD_BYTES;
    }
    int previousBytes = bufferedBytes.getAndAdd(-freedBytes);
    if (previousBytes >= getCapacity() && previousBytes - freedBytes < getCapacity()) {
      connection.getChannel().eventLoop().execute(connection::updateReading);
    }
  }

  private final class BodyStream extends InputStream {
    @Override
    public int read() {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      ByteBuf chunk = awaitChunk();
      if (chunk == null) {
        return -1;
      }
      int byteCount = Math.min(length, chunk.readableBytes());
      chunk.getBytes(chunk.readerIndex(), buffer, offset, byteCount);
      consumeBytes(chunk, byteCount);
      return byteCount;
    }
  }
}
