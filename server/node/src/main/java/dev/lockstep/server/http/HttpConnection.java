package dev.lockstep.server.http;

import static java.util.Objects.requireNonNull;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.MonotonicClock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches the requests of one connection, one at a time. Only its event loop may use it, except
 * where stated.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ClientConnection {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final int TIMEOUT_CHECK_SECONDS = 5;

  /**
   * How long the rest of a body is read and dropped. Many clients read the response only after they
   * have sent everything, and would otherwise see a connection reset instead of the error.
   */
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(10);

  private final Channel channel;
  private final BiConsumer<Request, Response> dispatcher;

  /** The messages of the requests behind {@link #request}. Reading pauses while there are any. */
  private final Queue<HttpObject> pipelinedMessages = new ArrayDeque<>(2);

  private @Nullable Request request;
  private boolean isDispatched;
  private @Nullable Response sentResponse;
  private @Nullable Duration timeout;
  private long timeoutStartNanos;
  private volatile boolean isInputOpen = true;

  /** {@code dispatcher} runs on the event loop, and must finish each response from any thread. */
  HttpConnection(Channel channel, BiConsumer<Request, Response> dispatcher) {
    this.channel = channel;
    this.dispatcher = dispatcher;
  }

  /** Thread-safe. */
  @Override
  public boolean isOpen() {
    return isInputOpen;
  }

  /** Thread-safe. */
  Channel getChannel() {
    return channel;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startTimeout(IDLE_TIMEOUT);
    Future<?> check =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfExpired,
                TIMEOUT_CHECK_SECONDS,
                TIMEOUT_CHECK_SECONDS,
                TimeUnit.SECONDS);
    var _ = channel.closeFuture().addListener(_ -> check.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pipelinedMessages.add((HttpObject) message);
    consumeMessages();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    dispatchRequest();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputOpen = false;
      dispatchRequest();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isInputOpen = false;
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
    dispatchRequest();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("HTTP connection failed: client={}", channel.remoteAddress(), cause);
    closeChannel();
  }

  /** Reads from the socket unless the input so far waits for a handler. */
  void updateReading() {
    channel
        .config()
        .setAutoRead(
            pipelinedMessages.isEmpty() && (request == null || !request.getBody().isBufferFull()));
  }

  /**
   * Ends the current request, whose handler has returned.
   *
   * @param lastMessage null to close the connection in the middle of {@code response}
   */
  void finishRequest(Response response, @Nullable HttpObject lastMessage, Runnable listener) {
    requireNonNull(request).getBody().discardRest();
    startTimeout(Response.WRITE_TIMEOUT);
    var _ =
        (lastMessage == null ? channel.close() : channel.writeAndFlush(lastMessage))
            .addListener(
                result -> {
                  listener.run();
                  if (!result.isSuccess()) {
                    closeChannel();
                  }
                  sentResponse = response;
                  startTimeout(LINGER_TIMEOUT);
                  consumeMessages();
                  dispatchRequest();
                });
    updateReading();
  }

  private void consumeMessages() {
    while (true) {
      if (request != null && request.getBody().hasEnded()) {
        if (sentResponse == null) {
          return;
        }
        if (!sentResponse.keepsAlive() || !request.getBody().isComplete() || !channel.isActive()) {
          closeChannel();
          return;
        }
        request = null;
        sentResponse = null;
        startTimeout(IDLE_TIMEOUT);
      }
      HttpObject message = pipelinedMessages.poll();
      if (message == null) {
        return;
      }
      if (message instanceof HttpRequest head) {
        request = new Request(head, this);
        isDispatched = false;
        timeout = null;
      }
      if (message instanceof HttpContent content) {
        requireNonNull(request).getBody().addContent(content);
      }
    }
  }

  /**
   * Runs after all available input, so that the handler of a small request never waits for its
   * body.
   */
  private void dispatchRequest() {
    Request current = request;
    if (current != null && !isInputOpen) {
      current.getBody().endInput();
    }
    if (current != null && !isDispatched) {
      isDispatched = true;
      dispatcher.accept(current, new Response(current, this));
    }
    if (!isInputOpen && (current == null || sentResponse != null)) {
      closeChannel();
    }
    updateReading();
  }

  private void startTimeout(Duration duration) {
    timeout = duration;
    timeoutStartNanos = MonotonicClock.SYSTEM.getNanos();
  }

  private void closeIfExpired() {
    if (timeout != null && MonotonicClock.SYSTEM.hasElapsed(timeoutStartNanos, timeout)) {
      closeChannel();
    }
  }

  private void closeChannel() {
    var _ = channel.close();
  }
}
