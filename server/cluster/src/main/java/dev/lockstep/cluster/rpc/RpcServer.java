package dev.lockstep.cluster.rpc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Empty;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TlsFiles;
import io.grpc.HandlerRegistry;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves calls from other nodes, each on its own virtual thread. */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  private final Map<String, ServerMethodDefinition<?, ?>> methodsByName = new ConcurrentHashMap<>();
  private final Map<RpcMethod<?, ?>, Function<?, ?>> localHandlers = new ConcurrentHashMap<>();
  private final byte[] credential;
  private final Server server;

  private RpcServer(InetSocketAddress listenAddress, RpcSecurity security) throws IOException {
    credential = RpcHeaders.deriveCredential(security.clusterSecret());
    server =
        NettyServerBuilder.forAddress(listenAddress, createCredentials(security.tls()))
            .directExecutor()
            .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
            .fallbackHandlerRegistry(
                new HandlerRegistry() {
                  @Override
                  public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
                      String methodName, @Nullable String authority) {
                    return methodsByName.get(methodName);
                  }
                })
            .build();
  }

  /** Starts listening. A call to a method that is not registered yet fails as unavailable. */
  public static RpcServer start(InetSocketAddress listenAddress, RpcSecurity security) {
    try {
      RpcServer rpcServer = new RpcServer(listenAddress, security);
      // On the event loop, so that a node whose virtual threads are busy does not seem frozen.
      rpcServer.registerMethod(RpcMethod.PING, _ -> Empty.getDefaultInstance(), Runnable::run);
      rpcServer.server.start();
      return rpcServer;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot serve RPC on " + listenAddress, e);
    }
  }

  public int getPort() {
    return server.getPort();
  }

  /** Registers {@code handler}, which may block. The caller receives its LockstepException. */
  public <Q, R> void registerMethod(RpcMethod<Q, R> method, Function<Q, R> handler) {
    localHandlers.put(method, handler);
    registerMethod(method, handler, Futures.VIRTUAL_THREADS);
  }

  /** Runs this node's own handler of {@code method}, with no encoding and no socket. */
  @SuppressWarnings("unchecked") // registerMethod pairs each method with a handler of its types.
  public <Q, R> CompletableFuture<R> startLocalCall(RpcMethod<Q, R> method, Q request) {
    Function<Q, R> handler = (Function<Q, R>) localHandlers.get(method);
    return handler == null || server.isShutdown()
        ? CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException())
        : CompletableFuture.supplyAsync(() -> handler.apply(request), Futures.VIRTUAL_THREADS);
  }

  private <Q, R> void registerMethod(
      RpcMethod<Q, R> method, Function<Q, R> handler, Executor executor) {
    ServerCallHandler<byte[], byte[]> callHandler =
        ServerCalls.asyncUnaryCall(
            (request, observer) ->
                executor.execute(() -> handleCall(method, handler, request, observer)));
    registerHandler(method, callHandler);
  }

  /** Registers the {@code handler} of a streaming method. The call ends when it returns. */
  public <Q, R> void registerStream(
      RpcMethod<Q, R> method, BiConsumer<Q, ResponseSink<R>> handler) {
    registerHandler(
        method,
        (call, _) -> {
          ResponseSink<R> sink = new ResponseSink<>(call, method.getResponseCodec());
          call.request(1);
          return sink.createListener(
              request ->
                  Futures.VIRTUAL_THREADS.execute(
                      () -> {
                        try {
                          handler.accept(method.getRequestCodec().decoder().apply(request), sink);
                          call.close(Status.OK, new Metadata());
                        } catch (RuntimeException | Error e) {
                          // The caller has no deadline, so even an Error must end the call.
                          StatusRuntimeException error = encodeFailure(method, e);
                          call.close(
                              error.getStatus(),
                              requireNonNullElse(error.getTrailers(), new Metadata()));
                        }
                      }));
        });
  }

  private void registerHandler(
      RpcMethod<?, ?> method, ServerCallHandler<byte[], byte[]> callHandler) {
    methodsByName.put(
        method.getDescriptor().getFullMethodName(),
        ServerMethodDefinition.create(method.getDescriptor(), requireCredential(callHandler)));
  }

  /** Stops accepting calls, and waits briefly for those in progress. */
  @Override
  public void close() {
    server.shutdown();
    try {
      server.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    server.shutdownNow();
  }

  private ServerCallHandler<byte[], byte[]> requireCredential(
      ServerCallHandler<byte[], byte[]> handler) {
    return (call, headers) -> {
      if (MessageDigest.isEqual(credential, headers.get(RpcHeaders.CREDENTIAL))) {
        return handler.startCall(call, headers);
      }
      call.close(Status.UNAUTHENTICATED.withDescription("cluster-secret differs"), new Metadata());
      return new ServerCall.Listener<>() {};
    };
  }

  private static <Q, R> void handleCall(
      RpcMethod<Q, R> method,
      Function<Q, R> handler,
      byte[] request,
      StreamObserver<byte[]> observer) {
    try {
      R response = handler.apply(method.getRequestCodec().decoder().apply(request));
      observer.onNext(method.getResponseCodec().encoder().apply(response));
      observer.onCompleted();
    } catch (RuntimeException e) {
      observer.onError(encodeFailure(method, e));
    }
  }

  private static StatusRuntimeException encodeFailure(RpcMethod<?, ?> method, Throwable failure) {
    if (failure instanceof LockstepException error) {
      return RpcHeaders.encodeError(error);
    }
    LOG.error("RPC failed: method={}", method.getDescriptor().getBareMethodName(), failure);
    return Status.INTERNAL.asRuntimeException();
  }

  private static ServerCredentials createCredentials(@Nullable TlsFiles tls) throws IOException {
    return tls == null
        ? InsecureServerCredentials.create()
        : TlsServerCredentials.create(tls.certificate().toFile(), tls.privateKey().toFile());
  }
}
