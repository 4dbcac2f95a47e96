package dev.lockstep.cluster.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.lockstep.cluster.rpc.Frame.Kind;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves calls from other nodes, each on its own virtual thread. */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);
  private static final CallQueue UNLIMITED_QUEUE =
      (handler, _) -> Futures.VIRTUAL_THREADS.execute(handler);

  /** Decides when a call starts. It is called on an event loop. */
  @FunctionalInterface
  public interface CallQueue {
    /** Either runs {@code handler} on another thread, or calls {@code refusalHandler}. */
    void submitCall(Runnable handler, Consumer<LockstepException> refusalHandler);
  }

  /** {@code starter} runs on the event loop. */
  private record Registration(String name, BiConsumer<Frame, ServerConnection> starter) {}

  private record LocalHandler<Q, R>(CallQueue queue, Function<Q, R> function) {
    CompletableFuture<R> startCall(Q request) {
      CompletableFuture<R> response = new CompletableFuture<>();
      return response.completeAsync(
          () -> function.apply(request),
          task -> queue.submitCall(task, response::completeExceptionally));
    }
  }

  private final Map<Integer, Registration> registrationsById = new ConcurrentHashMap<>();
  private final Map<RpcMethod<?, ?>, LocalHandler<?, ?>> localHandlers = new ConcurrentHashMap<>();
  private final ChannelGroup channels =
      new DefaultChannelGroup(FrameHandler.EVENT_LOOPS.next(), /* stayClosed= */ true);

  /** Each running handler holds one, so that {@link #close} can wait for all of them. */
  private final Semaphore permits = new Semaphore(Integer.MAX_VALUE);

  private final Channel listener;
  private final int port;
  private volatile boolean isClosed;

  private RpcServer(InetSocketAddress listenAddress, RpcSecurity security) throws IOException {
    byte[] credential = security.deriveCredential();
    SslContext tls =
        security.tls() == null
            ? null
            : SslContextBuilder.forServer(
                    security.tls().certificate().toFile(), security.tls().privateKey().toFile())
                .build();
    // On the event loop, so that a node whose virtual threads are busy does not seem frozen.
    registerNonBlockingMethod(RpcMethod.PING, request -> request);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(FrameHandler.EVENT_LOOPS)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            // The probes of a live client make those of the server unnecessary.
            .childOption(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                3 * Connector.KEEP_ALIVE_SECONDS)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new ServerConnection(
                                channel.eventLoop(),
                                credential,
                                security.catalogId(),
                                RpcServer.this::handleRequest));
                    channels.add(channel);
                  }
                })
            .bind(listenAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw binding.cause() instanceof IOException e ? e : new IOException(binding.cause());
    }
    listener = binding.channel();
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Starts listening. A call to a method that is not registered yet fails as unavailable. */
  public static RpcServer start(InetSocketAddress listenAddress, RpcSecurity security) {
    try {
      return new RpcServer(listenAddress, security);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot serve RPC on " + listenAddress, e);
    }
  }

  public int getPort() {
    return port;
  }

  /** Registers {@code handler}, which may block. The caller receives its LockstepException. */
  public <Q, R> void registerMethod(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerMethod(method, UNLIMITED_QUEUE, handler);
  }

  /** Registers {@code handler} to run on the event loop, ahead of all queued work. */
  public <Q, R> void registerNonBlockingMethod(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerStarter(
        method,
        (request, connection) -> {
          R response = handler.apply(method.getRequestCodec().decoder().apply(request.payload()));
          byte[] payload = method.getResponseCodec().encoder().apply(response);
          connection.sendFrame(new Frame(Kind.LAST_RESPONSE, request.callId(), 0, payload));
        });
  }

  /**
   * Registers {@code handler} to start on the event loop, so it must not block. Any thread may
   * complete its future. The caller receives its LockstepException.
   */
  public <Q, R> void registerAsyncMethod(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    registerStarter(
        method,
        (request, connection) -> {
          permits.acquireUninterruptibly();
          var _ =
              CompletableFuture.completedFuture(request.payload())
                  .thenCompose(
                      payload -> handler.apply(method.getRequestCodec().decoder().apply(payload)))
                  .thenAccept(
                      response ->
                          connection.sendResponse(
                              new Frame(
                                  Kind.LAST_RESPONSE,
                                  request.callId(),
                                  0,
                                  method.getResponseCodec().encoder().apply(response))))
                  .whenComplete(
                      (_, failure) -> {
                        permits.release();
                        if (failure != null) {
                          sendFailure(
                              method,
                              request,
                              connection,
                              requireNonNullElse(failure.getCause(), failure));
                        }
                      });
        });
  }

  private static void sendFailure(
      RpcMethod<?, ?> method, Frame request, ServerConnection connection, Throwable failure) {
    if (failure instanceof LockstepException error) {
      connection.sendResponse(Frame.encodeError(request.callId(), error));
    } else {
      LOG.error("RPC failed: method={}", method.getName(), failure);
      connection.sendResponse(new Frame(Kind.FAILURE, request.callId()));
    }
  }

  /** Registers a method whose calls wait in {@code queue} before they are decoded. */
  public <Q, R> void registerMethod(
      RpcMethod<Q, R> method, CallQueue queue, Function<Q, R> handler) {
    localHandlers.put(method, new LocalHandler<>(queue, handler));
    registerStarter(
        method,
        (request, connection) ->
            startHandler(
                method,
                queue,
                request,
                connection,
                () -> {
                  R response =
                      handler.apply(method.getRequestCodec().decoder().apply(request.payload()));
                  byte[] payload = method.getResponseCodec().encoder().apply(response);
                  connection.sendResponse(
                      new Frame(Kind.LAST_RESPONSE, request.callId(), 0, payload));
                }));
  }

  /** Runs this node's own handler of {@code method}, with no encoding and no socket. */
  @SuppressWarnings("unchecked") // registerMethod pairs each method with a handler of its types.
  public <Q, R> CompletableFuture<R> startLocalCall(RpcMethod<Q, R> method, Q request) {
    LocalHandler<Q, R> handler = (LocalHandler<Q, R>) localHandlers.get(method);
    return handler == null || isClosed
        ? CompletableFuture.failedFuture(
            new LockstepException(ErrorCode.UNAVAILABLE, "the node is starting or stopping"))
        : handler.startCall(request);
  }

  /** Registers the {@code handler} of a streaming method. The call ends when it returns. */
  public <Q, R> void registerStream(
      RpcMethod<Q, R> method, BiConsumer<Q, ResponseSink<R>> handler) {
    registerStream(method, _ -> UNLIMITED_QUEUE, handler);
  }

  /**
   * Registers a streaming method whose calls wait, still encoded, in the queue that {@code
   * queueSelector} returns.
   */
  public <Q, R> void registerStream(
      RpcMethod<Q, R> method,
      Function<byte[], CallQueue> queueSelector,
      BiConsumer<Q, ResponseSink<R>> handler) {
    registerStarter(
        method,
        (request, connection) -> {
          ResponseSink<R> sink = connection.openSink(request.callId(), method.getResponseCodec());
          startHandler(
              method,
              queueSelector.apply(request.payload()),
              request,
              connection,
              () -> {
                handler.accept(method.getRequestCodec().decoder().apply(request.payload()), sink);
                sink.endCall();
              });
        });
  }

  /** Stops accepting calls, and waits briefly for those in progress. */
  @Override
  public void close() {
    isClosed = true;
    var _ = listener.close().awaitUninterruptibly();
    try {
      if (permits.tryAcquire(Integer.MAX_VALUE, SHUTDOWN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        permits.release(Integer.MAX_VALUE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    var _ = channels.close().awaitUninterruptibly();
    // The port is free only after the next selection, which precedes a delayed task.
    var _ =
        listener.eventLoop().schedule(() -> {}, 1, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }

  private void registerStarter(
      RpcMethod<?, ?> method, BiConsumer<Frame, ServerConnection> starter) {
    Registration previous =
        registrationsById.put(method.getId(), new Registration(method.getName(), starter));
    checkArgument(
        previous == null || previous.name().equals(method.getName()),
        "method %s has the id of %s",
        method.getName(),
        previous);
  }

  private void handleRequest(Frame request, ServerConnection connection) {
    Registration registration = registrationsById.get(request.argument());
    if (registration == null || isClosed) {
      connection.sendFrame(new Frame(Kind.REJECTION, request.callId()));
    } else {
      registration.starter().accept(request, connection);
    }
  }

  private void startHandler(
      RpcMethod<?, ?> method,
      CallQueue queue,
      Frame request,
      ServerConnection connection,
      Runnable handler) {
    permits.acquireUninterruptibly();
    queue.submitCall(
        () -> {
          try {
            handler.run();
          } catch (RuntimeException | Error e) {
            // A stream has no deadline, so even an Error must end the call.
            sendFailure(method, request, connection, e);
          } finally {
            permits.release();
          }
        },
        refusal -> {
          connection.sendResponse(Frame.encodeError(request.callId(), refusal));
          permits.release();
        });
  }
}
