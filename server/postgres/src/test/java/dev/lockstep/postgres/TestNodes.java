package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.server.Backends;
import dev.lockstep.server.Node;
import dev.lockstep.server.NodeConfig;
import dev.lockstep.storage.InMemoryObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Nodes in this process, with real sockets, over an in-memory catalog and object store. */
final class TestNodes implements AutoCloseable {
  static final String ADMIN_TOKEN = "admin-token-for-tests";
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  /** A node and its PostgreSQL endpoint. */
  record Endpoint(Node node, PostgresServer server) {
    /** Connects with pgjdbc. {@code options} is the query string of the URL. */
    Connection connect(String token, String options) throws SQLException {
      return DriverManager.getConnection(
          "jdbc:postgresql://127.0.0.1:%d/lockstep?%s".formatted(server.getPort(), options),
          "lockstep",
          token);
    }

    Connection connect() throws SQLException {
      return connect(ADMIN_TOKEN, "");
    }
  }

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Path directory;

  /** Makes the catalog refuse reads of the retention record. */
  volatile boolean isRetentionUnavailable;

  /** Makes the catalog refuse all requests. */
  volatile boolean isCatalogUnavailable;

  TestNodes(Path directory) {
    this.directory = directory;
  }

  static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(WAIT_TIMEOUT);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  Endpoint startNode() {
    return startNode(
        Set.of(Duty.SEQUENCER, Duty.INGEST, Duty.QUERY), null, PostgresServer.MAX_SESSIONS);
  }

  Endpoint startNode(Set<Duty> duties, @Nullable TlsFiles tls, int maxSessions) {
    String name = "node-" + endpoints.size();
    var network =
        new NodeConfig.Network(
            InetAddress.getLoopbackAddress(),
            "127.0.0.1",
            0,
            0,
            0,
            new RpcSecurity("cluster-secret-for-tests", tls));
    var config =
        new NodeConfig(
            name,
            directory.resolve(name),
            network,
            duties,
            ADMIN_TOKEN,
            Duration.ofHours(1),
            List.of(),
            new NodeConfig.Resources(256 << 20, 512 << 20, 2),
            NodeConfig.Tuning.EMBEDDED);
    PostgresServer server = PostgresServer.bind(network, maxSessions);
    Node node =
        Node.start(config, new Backends(openCatalogSession(), store, List.of(), "us-east-1"));
    server.serve(node.getServices());
    endpoints.add(new Endpoint(node, server));
    return endpoints.getLast();
  }

  private Catalog openCatalogSession() {
    Catalog session = catalog.openSession();
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          if ((isCatalogUnavailable && method.getName().matches("(read|list|transact).*"))
              || (isRetentionUnavailable
                  && method.getName().equals("read")
                  && arguments[0].equals(Retention.PATH))) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "injected catalog failure");
          }
          try {
            return method.invoke(session, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  @Override
  public void close() {
    for (Endpoint endpoint : endpoints.reversed()) {
      endpoint.server().close();
      endpoint.node().close();
    }
  }
}
