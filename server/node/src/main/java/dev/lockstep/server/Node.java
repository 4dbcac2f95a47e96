package dev.lockstep.server;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.server.api.HttpApi;
import dev.lockstep.server.http.HttpServer;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.http.RouteGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: its services, and the endpoints in front of them. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final NodeServices services;
  private final List<Route> routes;
  private final ShutdownSequence shutdown;
  private final List<Runnable> portDrains = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  private Node(
      NodeConfig config,
      Backends backends,
      Function<NodeServices, List<RouteGroup>> extensions,
      Function<NodeServices, SyntheticClient> warmUpClients,
      ShutdownSequence shutdown)
      throws IOException {
    this.shutdown = shutdown;
    NodeConfig.Network network = config.network();
    HttpServer httpServer =
        shutdown.add(
            HttpServer.start(network.bindPort(network.httpPort()), network.security().tls()));
    NodeAssembly assembly =
        new NodeAssembly(
            config,
            backends,
            network.getUrl(httpServer.getPort()),
            httpServer.getEventLoops(),
            shutdown);
    services = assembly.startServices();
    routes = HttpApi.createRoutes(services);
    httpServer.serveRoutes(
        routes,
        extensions.apply(services),
        services.tokens(),
        network.cors(),
        services.admission(),
        services.metrics(),
        services.membership()::hasOwnFault);

    WarmUp warmUp =
        shutdown.add(new WarmUp(config, services, warmUpClients, MonotonicClock.SYSTEM));
    // These run first on shutdown: the node leaves the cluster, then finishes its requests.
    shutdown.add(this::drainRequests);
    boolean warmsUp = config.tuning().isEnabled(Optimization.WARM_UP);
    if (warmsUp) {
      services
          .queries()
          .getWarmer()
          .beginStart(Deadline.createAfter(MonotonicClock.SYSTEM, WarmUp.READINESS_TIMEOUT));
      services.membership().requestStandby();
      CompletableFuture.delayedExecutor(WarmUp.READINESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .execute(services.membership()::endStandby);
    }
    shutdown.add(services.membership()).start(services.commits()::isSequencer);
    shutdown
        .add(assembly.createRestoreWatch(services.commits().getHeadTracker(), this::stopServing))
        .start();
    if (warmsUp) {
      warmUp.start();
      shutdown.add(warmUp::requestStop);
      shutdown.add(HeapPrefault.start());
    }
    shutdown.add(assembly.createStoreWatch(this::stopServing)).start();
  }

  /**
   * Starts a node, and returns once it serves requests. It waits while a backend is unreachable.
   *
   * @throws LockstepException if the store ignores conditional PUTs, or if the catalog and the
   *     store belong to different warehouses
   */
  public static Node start(NodeConfig config, Backends backends) {
    return start(config, backends, _ -> List.of());
  }

  /** Starts a node whose HTTP port also serves the route groups that {@code extensions} creates. */
  public static Node start(
      NodeConfig config, Backends backends, Function<NodeServices, List<RouteGroup>> extensions) {
    return start(config, backends, extensions, _ -> SyntheticClient.NONE);
  }

  /** Starts a node whose warm-up also sends queries through one of {@code warmUpClients}. */
  public static Node start(
      NodeConfig config,
      Backends backends,
      Function<NodeServices, List<RouteGroup>> extensions,
      Function<NodeServices, SyntheticClient> warmUpClients) {
    return StartupChecks.callWhileRetryable(
        () -> attemptStart(config, backends, extensions, warmUpClients));
  }

  /** A failed attempt stops every component that it has started. */
  private static Node attemptStart(
      NodeConfig config,
      Backends backends,
      Function<NodeServices, List<RouteGroup>> extensions,
      Function<NodeServices, SyntheticClient> warmUpClients) {
    StorePositionCheck.waitUntilPassed(backends);
    StartupChecks.waitUntilPassed(config, backends);
    ShutdownSequence shutdown = new ShutdownSequence();
    try {
      Node node = new Node(config, backends, extensions, warmUpClients, shutdown);
      LOG.atLevel(NodeIdentity.getLogLevel(config.name()))
          .log("serving: name={} url={} duties={}", config.name(), node.getUrl(), config.duties());
      return node;
    } catch (IOException e) {
      shutdown.close();
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      shutdown.close();
      throw e;
    }
  }

  public URI getUrl() {
    return services.membership().getSelf().url();
  }

  public NodeServices getServices() {
    return services;
  }

  List<Route> getRoutes() {
    return routes;
  }

  /** Makes {@link #close} run the drain of another port while it waits for its own requests. */
  public void addPortDrain(Runnable drain) {
    portDrains.add(drain);
  }

  /** Drains the node and stops it. Later calls do nothing. */
  @Override
  public void close() {
    services.admission().startDraining();
    shutdown.close();
    termination.complete(true);
  }

  /** Blocks until the node is closed. Throws instead if it has stopped serving by itself. */
  public void awaitTermination() {
    Futures.await(termination);
  }

  private void stopServing() {
    termination.completeExceptionally(
        new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "the node has stopped serving; its log says why it cannot use its catalog or store"));
    close();
  }

  private void drainRequests() {
    List<Thread> drains = portDrains.stream().map(Thread::startVirtualThread).toList();
    if (!services.admission().awaitRequests(DRAIN_TIMEOUT)) {
      LOG.warn(
          "stopping with {} requests in progress", services.admission().getActiveRequestCount());
    }
    drains.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
