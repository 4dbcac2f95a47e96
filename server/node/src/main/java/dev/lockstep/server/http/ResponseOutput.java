package dev.lockstep.server.http;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.service.WriteTimeouts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A streamed body. The handler fills one chunk while the event loop sends the previous one.
 * Thread-safe.
 */
final class ResponseOutput extends OutputStream {
  static final int CHUNK_BYTES = 256 << 10;

  /** The size of chunks while the memory budget has no room for two of {@link #CHUNK_BYTES}. */
  static final int UNRESERVED_CHUNK_BYTES = 16 << 10;

  private static final int CANCELLATION_POLL_MILLIS = 250;
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;

  private final Channel channel;
  private final Supplier<HttpResponse> head;
  private final Duration pauseTimeout;
  private final Cancellation cancellation;
  private final Runnable accessCheck;
  private final MemoryBudget.Lease memory;
  private int chunkBytes = UNRESERVED_CHUNK_BYTES;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private @Nullable ChannelFuture lastWrite;
  private boolean isClosed;

  /** {@code accessCheck} runs before each chunk but the first, and throws to abort the body. */
  ResponseOutput(
      Channel channel,
      Supplier<HttpResponse> head,
      Duration pauseTimeout,
      Cancellation cancellation,
      Runnable accessCheck,
      MemoryBudget.Lease memory) {
    this.accessCheck = accessCheck;
    this.memory = memory;
    this.channel = channel;
    this.head = head;
    this.pauseTimeout = pauseTimeout;
    this.cancellation = cancellation;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (chunkBytes < CHUNK_BYTES
        && buffer.readableBytes() + length >= chunkBytes
        && memory.tryRetainBytes(2 * CHUNK_BYTES)) {
      chunkBytes = CHUNK_BYTES;
    }
    int position = offset;
    while (position < offset + length) {
      int byteCount = Math.min(offset + length - position, chunkBytes - buffer.readableBytes());
      if (!buffer.isReadable()) {
        // The first chunk is usually the whole body, which is sent from the heap.
        buffer =
            hasStarted()
                ? channel.alloc().ioBuffer(byteCount, CHUNK_BYTES)
                : Unpooled.buffer(byteCount, CHUNK_BYTES);
      }
      buffer.writeBytes(bytes, position, byteCount);
      position += byteCount;
      if (buffer.readableBytes() == chunkBytes) {
        flush();
      }
    }
  }

  @Override
  public synchronized void flush() throws IOException {
    if (lastWrite == null) {
      var _ = channel.write(head.get());
    } else if (buffer.isReadable()) {
      awaitWrite(lastWrite);
    } else {
      return;
    }
    lastWrite = channel.writeAndFlush(new DefaultHttpContent(buffer));
    buffer = Unpooled.EMPTY_BUFFER;
  }

  @Override
  public synchronized void close() throws IOException {
    if (hasStarted()) {
      flush();
    }
    isClosed = true;
  }

  /** Returns the whole body of a stream that was closed before it started. */
  synchronized byte[] getUnsentBytes() {
    return ByteBufUtil.getBytes(buffer);
  }

  synchronized boolean hasStarted() {
    return lastWrite != null;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized void releaseBuffer() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
  }

  Duration getPauseTimeout() {
    return pauseTimeout;
  }

  private void awaitWrite(ChannelFuture write) throws IOException {
    long startNanos = CLOCK.getNanos();
    long lastActiveNanos = startNanos;
    while (!write.awaitUninterruptibly(CANCELLATION_POLL_MILLIS)) {
      accessCheck.run();
      if (!cancellation.isCancelled()) {
        lastActiveNanos = CLOCK.getNanos();
      }
      if (CLOCK.hasElapsed(startNanos, pauseTimeout)
          || CLOCK.hasElapsed(lastActiveNanos, WriteTimeouts.CANCELLED_TIMEOUT)) {
        throw new IOException("the client has stopped reading the response");
      }
    }
    accessCheck.run();
    if (!write.isSuccess()) {
      throw new IOException("cannot send the response", write.cause());
    }
  }
}
