package dev.lockstep.server.http;

import static com.google.common.net.HttpHeaders.CONTENT_LENGTH;
import static com.google.common.net.HttpHeaders.CONTENT_TYPE;
import static com.google.common.net.HttpHeaders.TRANSFER_ENCODING;

import com.google.common.primitives.Bytes;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.query.Cancellation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The response to one request. A small one is sent by {@link #finishResponse}, so its handler never
 * waits for the client. Not thread-safe.
 */
final class Response {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  private static final int EXPECTED_HEAD_LENGTH = 256;
  private static final byte[] NO_CONTENT = {};

  private final Request request;
  private final HttpConnection connection;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private HttpResponseStatus status = HttpResponseStatus.OK;
  private byte[] content = NO_CONTENT;
  private @Nullable ResponseOutput output;
  private MemoryBudget.@Nullable Lease memory;
  private boolean keepsAlive;

  Response(Request request, HttpConnection connection) {
    this.request = request;
    this.connection = connection;
  }

  int getStatus() {
    return status.code();
  }

  void setStatus(int code) {
    status = HttpResponseStatus.valueOf(code);
  }

  void setHeader(CharSequence name, String value) {
    headers.set(name, value);
  }

  /** Sets the whole body, without blocking. */
  void setContent(String mediaType, byte[] body) {
    headers.set(CONTENT_TYPE, mediaType);
    content = body;
  }

  /** Like {@link #setContent}, but waits until the client has read most of a large body. */
  void sendContent(String mediaType, byte[] body, Runnable accessCheck, MemoryBudget budget) {
    // Until the client reads it, a whole response is on the heap and in a direct buffer.
    if (body.length <= ResponseOutput.UNRESERVED_CHUNK_BYTES
        || (body.length <= ResponseOutput.CHUNK_BYTES
            && getLease(budget).tryRetainBytes(2L * body.length))) {
      setContent(mediaType, body);
      return;
    }
    try {
      headers.setInt(CONTENT_LENGTH, body.length);
      OutputStream stream =
          openOutput(mediaType, WRITE_TIMEOUT, new Cancellation(), accessCheck, budget);
      stream.write(body);
      stream.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link Exchange#openStream}. */
  OutputStream openStream(
      String mediaType,
      Duration pauseTimeout,
      Cancellation cancellation,
      Runnable accessCheck,
      MemoryBudget budget) {
    if (!request.getHead().protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "a streamed response requires HTTP/1.1, which can tell its end from a failure");
    }
    headers.set(TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    return openOutput(mediaType, pauseTimeout, cancellation, accessCheck, budget);
  }

  /** Returns whether the status has been sent. */
  boolean isStreaming() {
    return output != null && output.hasStarted();
  }

  /** Returns how long the client may take to accept the end of this response. */
  Duration getWriteTimeout() {
    return output != null && output.isClosed() ? output.getPauseTimeout() : WRITE_TIMEOUT;
  }

  /** Returns whether the headers, once sent, allow another request on the connection. */
  boolean keepsAlive() {
    return keepsAlive;
  }

  /**
   * Sends the rest without blocking, or closes the connection if a stream was not closed.
   *
   * @param listener runs when the write has succeeded or failed
   */
  void finishResponse(Runnable listener) {
    Runnable endListener =
        () -> {
          if (memory != null) {
            memory.close();
          }
          listener.run();
        };
    Object lastMessage = createLastMessage();
    if (lastMessage instanceof ByteBuf bytes
        && keepsAlive
        && request.getBody().isComplete()
        && !HttpUtil.is100ContinueExpected(request.getHead())
        && connection.tryFinishDirectly(this, bytes)) {
      endListener.run();
      return;
    }
    try {
      connection
          .getChannel()
          .eventLoop()
          .execute(() -> connection.finishRequest(this, lastMessage, endListener));
    } catch (RejectedExecutionException _) {
      // The server has stopped.
      endListener.run();
    }
  }

  private @Nullable Object createLastMessage() {
    if (output != null) {
      if (output.isClosed() && !output.hasStarted()) {
        content = output.getUnsentBytes();
      }
      output.releaseBuffer();
      if (output.hasStarted()) {
        return output.isClosed() ? LastHttpContent.EMPTY_LAST_CONTENT : null;
      }
    }
    headers.remove(TRANSFER_ENCODING);
    if (!status.equals(HttpResponseStatus.NO_CONTENT)) {
      headers.setInt(CONTENT_LENGTH, content.length);
    }
    setConnectionHeader();
    return encodeWholeResponse();
  }

  /** Netty's encoder runs only on the event loop. {@link #headers} has validated each value. */
  private ByteBuf encodeWholeResponse() {
    StringBuilder head = new StringBuilder(EXPECTED_HEAD_LENGTH);
    head.append("HTTP/1.1 ").append(status.code()).append(' ').append(status.reasonPhrase());
    headers
        .iteratorCharSequence()
        .forEachRemaining(
            header ->
                head.append("\r\n")
                    .append(header.getKey().toString())
                    .append(": ")
                    .append(header.getValue()));
    byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
    boolean isHead = request.getHead().method().equals(HttpMethod.HEAD);
    return Unpooled.wrappedBuffer(isHead ? headBytes : Bytes.concat(headBytes, content));
  }

  private OutputStream openOutput(
      String mediaType,
      Duration pauseTimeout,
      Cancellation cancellation,
      Runnable accessCheck,
      MemoryBudget budget) {
    headers.set(CONTENT_TYPE, mediaType);
    output =
        new ResponseOutput(
            connection.getChannel(),
            this::createHead,
            pauseTimeout,
            cancellation,
            accessCheck,
            getLease(budget));
    return output;
  }

  /** Returns the lease of the unsent bytes, which outlives the handler. */
  private MemoryBudget.Lease getLease(MemoryBudget budget) {
    if (memory == null) {
      memory = budget.openBufferLease();
    }
    return memory;
  }

  private HttpResponse createHead() {
    setConnectionHeader();
    return new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers);
  }

  private void setConnectionHeader() {
    keepsAlive = HttpUtil.isKeepAlive(request.getHead()) && request.getBody().allowsKeepAlive();
    HttpUtil.setKeepAlive(headers, request.getHead().protocolVersion(), keepsAlive);
  }
}
