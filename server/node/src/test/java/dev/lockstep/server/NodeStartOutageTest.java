package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store or the catalog can fail at any step of a node's start. */
class NodeStartOutageTest {
  /** These methods send no request. */
  private static final Set<String> LOCAL_METHODS =
      Set.of("watch", "watchSession", "getConnectionId", "estimateServerTime");

  private static final Set<String> STARTING_CLASSES =
      Set.of(Node.class.getName(), NodeAssembly.class.getName());

  private final Set<List<String>> failedSteps = new HashSet<>();

  @Test
  void startsAlthoughEachStepFailsOnce(@TempDir Path directory) {
    NodeConfig config =
        TestCluster.createConfig("node", directory, EnumSet.allOf(Duty.class), null);
    InMemoryCatalog catalog = new InMemoryCatalog();
    ObjectStore store = new InMemoryObjectStore();
    try (HttpClient httpClient = HttpClient.newHttpClient()) {
      try (Node node = Node.start(config, new Backends(catalog, store, List.of(), "region"))) {
        new TestClient(httpClient, node.getUrl(), TestCluster.ADMIN_TOKEN)
            .commitSql("CREATE SCHEMA d", "CREATE TABLE d.t AS SELECT 1 AS i")
            .expectOk();
      }
      Backends backends =
          new Backends(
              injectFailures(Catalog.class, catalog.openSession()),
              injectFailures(ObjectStore.class, store),
              List.of(),
              "region");

      try (Node node = Node.start(config, backends)) {
        TestClient client = new TestClient(httpClient, node.getUrl(), TestCluster.ADMIN_TOKEN);
        client.commitSql("INSERT INTO d.t VALUES (2)").expectOk();
        assertThat(client.query("FROM d.t ORDER BY i").expectRows()).isEqualTo("[[1],[2]]");
      }
    }
    assertThat(failedSteps).hasSizeGreaterThan(5);
  }

  /** Fails the first request from each line of {@link #STARTING_CLASSES} on the calling thread. */
  private <T> T injectFailures(Class<T> type, T target) {
    Thread startingThread = Thread.currentThread();
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          if (Thread.currentThread().equals(startingThread)
              && !LOCAL_METHODS.contains(method.getName())) {
            List<String> step = listStartingFrames();
            if (!step.isEmpty() && failedSteps.add(step)) {
              throw new LockstepException(ErrorCode.UNAVAILABLE, "outage in step=" + step);
            }
          }
          try {
            return method.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private static List<String> listStartingFrames() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> STARTING_CLASSES.contains(frame.getClassName()))
                    .map(Object::toString)
                    .toList());
  }
}
