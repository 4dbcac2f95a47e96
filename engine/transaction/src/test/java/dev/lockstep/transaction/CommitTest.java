package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createDelete;
import static dev.lockstep.transaction.TestWarehouse.createOverwrite;
import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.RequestType;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTest extends WarehouseTestBase {
  @Test
  void appliesOperationsInOrder() {
    warehouse.commit(
        initialBase,
        createUpsert(VEHICLES, "{'id':1,'depot':'East'}, {'id':2,'trips':1}, {'id':2,'trips':2}"),
        createDelete(VEHICLES, "depot = 'South'"),
        createAppend(EVENTS, "{'id':5,'distance':100}"),
        createOverwrite(EVENTS, "distance = 100", "{'id':6,'distance':100}"),
        Operation.Sql.of("ALTER TABLE fleet.events ADD COLUMN fuel DOUBLE"),
        createAppend(EVENTS, "{'id':7,'fuel':1.5}"));

    assertThat(readTable(VEHICLES)).containsExactly("1|East|null", "2|null|2", "9|null|90");
    assertThat(readTable(EVENTS)).containsExactly("6|100|null", "7|null|1.5", "9|null|null");
    assertThat(warehouse.query(initialVersion, "SELECT count(*) FROM fleet.events"))
        .containsExactly("3");
  }

  @Test
  void replaysCommittedKeyBeforeValidating() {
    CommitRequest request = createSqlRequest("key", "CREATE TABLE fleet.daily (day DATE)");
    CommitResult first = warehouse.getManager().commit(request);
    CommitResult second = warehouse.getManager().commit(request);

    assertThat(first.replayed()).isFalse();
    assertThat(second).isEqualTo(CommitResult.ofReplay(first.version()));
    warehouse.assertRefused(
        ErrorCode.IDEMPOTENCY_KEY_REUSED,
        () -> warehouse.getManager().commit(createSqlRequest("key", "not even SQL")));
  }

  @Test
  void commitsNothingIfTheDiskDamagedAnUpload(@TempDir Path uploads) throws IOException {
    LocalFile upload = LocalFile.write(uploads.resolve("part"), new byte[] {1});
    Files.write(upload.path(), new byte[] {2});
    CommitRequest request = createSqlRequest("key", "CREATE TABLE fleet.daily (day DATE)");

    warehouse.assertRefused(
        ErrorCode.UNAVAILABLE,
        () -> warehouse.getManager().commit(request.withUploads(List.of(upload))));
    assertThat(warehouse.getManager().commit(request).replayed()).isFalse();
  }

  @Test
  void leavesKeyUnusedAfterValidationError() {
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () -> warehouse.getManager().commit(createSqlRequest("key", "CREATE SCHEMA fleet")));

    assertThat(warehouse.getManager().commit(createSqlRequest("key", "CREATE SCHEMA b")).replayed())
        .isFalse();
  }

  @Test
  void keepsConflictAsFinalOutcome() {
    warehouse.commit(initialBase, createUpsert(VEHICLES, "{'id':1}"));
    CommitRequest request =
        createRequest(
            initialBase, List.of(), DatasetRights.ALL, createUpsert(VEHICLES, "{'id':1}"));

    warehouse.assertRefused(ErrorCode.CONFLICT, () -> warehouse.getManager().commit(request));

    assertThat(warehouse.getCommitService().getCommitter().findOutcome(request.key()))
        .isInstanceOf(KeyState.Finished.class);
    warehouse.assertRefused(ErrorCode.CONFLICT, () -> warehouse.getManager().commit(request));
  }

  static Stream<Arguments> listInvalidOperations() {
    return Stream.of(
        Arguments.of(createAppend(VEHICLES, "{'id':1}"), ErrorCode.INVALID_REQUEST, "use upsert"),
        Arguments.of(createUpsert(EVENTS, "{'id':1}"), ErrorCode.INVALID_REQUEST, "use append"),
        Arguments.of(createAppend("fleet.none", ""), ErrorCode.TABLE_NOT_FOUND, "fleet.none"),
        Arguments.of(createAppend(EVENTS, "{'speed':1}"), ErrorCode.INVALID_DATA, "speed"),
        Arguments.of(createUpsert(VEHICLES, "{'trips':1}"), ErrorCode.INVALID_DATA, VEHICLES),
        Arguments.of(createDelete(EVENTS, "speed = 1"), ErrorCode.INVALID_SQL, "speed"),
        Arguments.of(createDelete(EVENTS, " "), ErrorCode.INVALID_SQL, "an expression"),
        Arguments.of(createDelete(EVENTS, "id = 1) OR (TRUE"), ErrorCode.INVALID_SQL, "position 7"),
        Arguments.of(createDelete(EVENTS, "id = 1; SELECT 1"), ErrorCode.INVALID_SQL, "position 7"),
        Arguments.of(Operation.Sql.of("SELECT 1"), ErrorCode.INVALID_SQL, "INSERT"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidOperations")
  void appliesNothingOfCommitWithInvalidOperation(Operation invalid, ErrorCode code, String text) {
    warehouse
        .assertRefused(
            code, () -> warehouse.commit(initialBase, createAppend(EVENTS, "{'id':5}"), invalid))
        .contains("operations[1]", text);
  }

  @Test
  void requiresUsableBaseVersion() {
    Operation upsert = createUpsert(VEHICLES, "{'id':1}");
    List<DeclaredRead> reads = List.of(new DeclaredRead.Rows(TableName.parse(EVENTS), null));

    warehouse.assertRefused(
        ErrorCode.BASE_VERSION_REQUIRED, () -> warehouse.commit(BaseVersion.OMITTED, upsert));
    warehouse.assertRefused(
        ErrorCode.BASE_VERSION_REQUIRED, () -> warehouse.commit(BaseVersion.LATEST, reads, upsert));
    warehouse.assertRefused(
        ErrorCode.VERSION_NOT_FOUND, () -> warehouse.commit(BaseVersion.of(99), upsert));
  }

  @Test
  void commitsThousandsOfMixedOperations() {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      operations.add(Operation.Sql.of("CREATE TABLE fleet.t%d (id INT)".formatted(i)));
      operations.add(createAppend("fleet.t" + i, "{'id':%d}".formatted(i)));
      operations.add(createUpsert(VEHICLES, "{'id':1,'trips':%d}".formatted(i)));
    }

    long version = warehouse.commit(initialBase, operations.toArray(Operation[]::new));

    assertThat(version).isEqualTo(initialVersion + 1);
    assertThat(readTable("fleet.t999")).containsExactly("999");
    assertThat(readTable(VEHICLES)).startsWith("1|null|999");
  }

  @Test
  void streamsWithoutStoreRequestOnNodeThatNeverSawTheLatestRoot() {
    CountingObjectStore nodeStore = new CountingObjectStore(warehouse.getStore());
    try (SnapshotResolver resolver =
        warehouse.startResolver(TestWarehouse.createNodeCache(nodeStore))) {
      TransactionManager node = warehouse.createManager(resolver, nodeStore);
      long statementCount = warehouse.getEngine().getMetrics().statementCount();
      for (int i = 0; i < 5; i++) {
        long base = warehouse.commit(BaseVersion.LATEST, createAppend(EVENTS, "{'id':-1}"));
        warehouse.commit(BaseVersion.LATEST, createUpsert(VEHICLES, "{'id':-1}"));
        nodeStore.resetCounts();

        node.commit(
            createRequest(
                BaseVersion.of(base),
                List.of(),
                DatasetRights.ALL,
                createUpsert(VEHICLES, "{'id':%d}".formatted(i)),
                createOverwrite(EVENTS, "id = %d AND distance >= 0".formatted(i), "{'id':7}")));

        // The data pack is stored by the commit service.
        assertThat(nodeStore.getRequestCount(RequestType.PUT)).isZero();
        assertThat(nodeStore.getRequestCount(RequestType.GET) > 0).isEqualTo(i == 0);
      }
      assertThat(warehouse.getEngine().getMetrics().statementCount()).isEqualTo(statementCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bindsAgainWhenCachedSchemaIsStale(boolean hasNumericBase) {
    TransactionManager node =
        warehouse.createManager(warehouse.getResolver(), warehouse.getStore());
    List<String> statements =
        List.of(
            "CREATE TABLE fleet.t (a INT, b INT)",
            "ALTER TABLE fleet.t RENAME a TO x, RENAME b TO a, RENAME x TO b",
            "ALTER TABLE fleet.t DROP COLUMN a, ADD COLUMN a INT",
            "CREATE OR REPLACE TABLE fleet.t (b INT, a INT)");
    for (int i = 0; i < statements.size(); i++) {
      long version = warehouse.execute(statements.get(i));
      BaseVersion base = hasNumericBase ? BaseVersion.of(version) : BaseVersion.LATEST;
      Operation overwrite = createOverwrite("fleet.t", "TRUE", "{'a':%d}".formatted(i));

      node.commit(createRequest(base, List.of(), DatasetRights.ALL, overwrite));

      assertThat(warehouse.query("SELECT a, b FROM fleet.t")).containsExactly(i + "|null");
    }
    warehouse.execute("ALTER TABLE fleet.t ADD COLUMN c INT");
    node.commit(
        createRequest(
            BaseVersion.LATEST, List.of(), DatasetRights.ALL, createAppend("fleet.t", "{'c':7}")));
    assertThat(warehouse.query("SELECT sum(c) FROM fleet.t")).containsExactly("7");
  }

  @Test
  void refusesOldBaseThatCachedReplacementTableWouldHide() {
    warehouse.execute("CREATE OR REPLACE TABLE fleet.events (id BIGINT, distance INT)");
    warehouse.commit(BaseVersion.LATEST, createAppend(EVENTS, "{'id':1}"));

    warehouse.assertRefused(
        ErrorCode.CONFLICT, () -> warehouse.commit(initialBase, createAppend(EVENTS, "{'id':2}")));
  }

  /** No request may time out, on a clock that counts lost executions instead of machine speed. */
  @Test
  void losesNoIncrementOfCounterThatManyNodesUpdate(@TempDir Path directory) {
    TransactionConfig config =
        TransactionConfig.createDefault(directory, TestWarehouse.CLUSTER_SECRET)
            .withScheduler(new BackoffCountingScheduler());
    List<TransactionManager> nodes =
        Stream.generate(
                () ->
                    new TransactionManager(
                        config,
                        warehouse.getCommitService().getCommitter(),
                        warehouse.getResolver(),
                        warehouse.getEngine(),
                        warehouse.getStore()))
            .limit(4)
            .toList();

    Futures.mapConcurrently(
        IntStream.range(0, 64).boxed().toList(),
        client ->
            nodes
                .get(client % nodes.size())
                .commit(
                    createSqlRequest(
                        "client-" + client,
                        "UPDATE fleet.vehicles SET trips = trips + 1 WHERE id = 1")),
        Futures.VIRTUAL_THREADS);

    assertThat(readTable(VEHICLES)).startsWith("1|North|74");
  }

  /**
   * Advances by 100 ms for each backoff on any node, so the retry timeout allows 300 of them. Each
   * of 64 commits may cost the first request in each of 4 queues one execution.
   */
  private static final class BackoffCountingScheduler implements Scheduler {
    private final AtomicLong nanos = new AtomicLong();

    @Override
    public long getNanos() {
      return nanos.get();
    }

    @Override
    public void sleep(Duration duration) {
      nanos.addAndGet(Duration.ofMillis(100).toNanos());
      SystemScheduler.INSTANCE.sleep(duration);
    }

    @Override
    public Instant getWallTime() {
      return SystemScheduler.INSTANCE.getWallTime();
    }

    @Override
    public RandomGenerator getRandom() {
      return SystemScheduler.INSTANCE.getRandom();
    }

    @Override
    public void execute(Runnable task) {
      SystemScheduler.INSTANCE.execute(task);
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
      return SystemScheduler.INSTANCE.waitFor(future, timeout);
    }
  }

  private static CommitRequest createSqlRequest(String key, String sql) {
    return new CommitRequest(
        key,
        BaseVersion.OMITTED,
        "",
        List.of(Operation.Sql.of(sql)),
        List.of(),
        DatasetRights.ALL,
        null);
  }
}
