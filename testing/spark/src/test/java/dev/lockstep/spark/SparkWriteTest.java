package dev.lockstep.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import dev.lockstep.cli.javaclient.FaultyProxy;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.Committed;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.StagedRows;
import dev.lockstep.client.StagingHandle;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.MemoryRows;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

/** Runs a Spark job whose tasks stage rows with the Java client. */
final class SparkWriteTest extends SparkTestBase {
  @Test
  void commitsSeveralTablesInOneVersion() {
    String dataset = createDataset();
    commitSql(
        "CREATE TABLE %s.events (id BIGINT, vehicle BIGINT, meters BIGINT)".formatted(dataset),
        "CREATE TABLE %s.rollups (vehicle BIGINT PRIMARY KEY, meters BIGINT)".formatted(dataset));
    Dataset<Row> events =
        spark.range(0, 10_000, 1, 4).selectExpr("id", "id % 20 AS vehicle", "3L AS meters");
    Dataset<Row> rollups = events.groupBy("vehicle").sum("meters").toDF("vehicle", "meters");

    long version =
        client
            .runRepeatableTransaction(
                dataset,
                transaction -> {
                  transaction.append(
                      stageFrame(events, transaction.createStagingHandle(dataset + ".events")));
                  transaction.upsert(
                      stageFrame(rollups, transaction.createStagingHandle(dataset + ".rollups")));
                })
            .version();

    String totals =
        "SELECT (SELECT count(*) FROM %1$s.events), (SELECT count(*) FROM %1$s.rollups WHERE meters = 1500)"
            .formatted(dataset);
    assertThat(client.query(Query.of(totals).atVersion(version - 1)).getRows())
        .containsExactly(List.of(0L, 0L));
    assertThat(client.query(Query.of(totals).atVersion(version)).getRows())
        .containsExactly(List.of(10_000L, 20L));
    useWarehouse(version);
    assertSameRows(version, totals);
  }

  @Test
  void stagesEachPartitionAgainAfterAConflictAndForAReplay() {
    String table = createDataset() + ".events";
    commitSql("CREATE TABLE %s (id BIGINT)".formatted(table));
    AtomicBoolean hasConflicted = new AtomicBoolean();
    LongFunction<Committed> loadFrom =
        firstId ->
            client.runRepeatableTransaction(
                table,
                transaction -> {
                  if (!hasConflicted.getAndSet(true)) {
                    commitSql("INSERT INTO %s VALUES (-1)".formatted(table));
                  }
                  Dataset<Row> frame = spark.range(firstId, firstId + 100, 1, 4).toDF();
                  transaction.overwrite(
                      "true", stageFrame(frame, transaction.createStagingHandle(table)));
                });

    long version = loadFrom.apply(1).version();

    assertThat(client.findOutcome(table + "#1").version()).hasValue(version);
    assertThat(loadFrom.apply(1)).isEqualTo(new Committed(version, true));
    assertThatThrownBy(() -> loadFrom.apply(2))
        .isInstanceOfSatisfying(
            LockstepException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    assertThat(client.query(Query.of("SELECT count(*), sum(id)::BIGINT FROM " + table)).getRows())
        .containsExactly(List.of(100L, 5050L));
  }

  @Test
  void commitsOnceAfterALostResponse() throws IOException {
    String table = createDataset() + ".events";
    commitSql("CREATE TABLE %s (id BIGINT)".formatted(table));
    Dataset<Row> frame = spark.range(1, 101, 1, 4).toDF();
    Consumer<Transaction> body =
        transaction ->
            transaction.append(stageFrame(frame, transaction.createStagingHandle(table)));
    FaultyProxy.Fault fault =
        (request, isResponse) -> isResponse && request.equals("POST /v1/commits");

    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), fault);
        LockstepClient proxied =
            LockstepClient.create(
                config
                    .withUrls(List.of(proxy.getUrl()))
                    .withTimeouts(config.requestTimeout(), Duration.ZERO))) {
      assertThatThrownBy(() -> proxied.runRepeatableTransaction(table, body))
          .isInstanceOfSatisfying(
              LockstepException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    }

    assertThat(client.runRepeatableTransaction(table, body).replayed()).isTrue();
    assertThat(client.query(Query.of("SELECT count(*), sum(id)::BIGINT FROM " + table)).getRows())
        .containsExactly(List.of(100L, 5050L));
  }

  @Test
  void overwritesWithAFrameWithoutPartitions() {
    String table = createDataset() + ".events";
    commitSql("CREATE TABLE %s AS SELECT 1::BIGINT AS id".formatted(table));
    Dataset<Row> frame = spark.range(0).where("false").toDF();
    assertThat(frame.javaRDD().getNumPartitions()).isZero();

    client.runTransaction(
        table,
        transaction ->
            transaction.overwrite(
                "true", stageFrame(frame, transaction.createStagingHandle(table))));

    assertThat(client.query(Query.of("FROM " + table)).getRows()).isEmpty();
  }

  private static List<StagedRows> stageFrame(Dataset<Row> frame, StagingHandle handle) {
    List<String> names = List.of(frame.columns());
    List<URI> urls = config.urls();
    String token = config.token();
    JavaRDD<Row> rdd = frame.javaRDD();
    return (rdd.getNumPartitions() == 0 ? rdd.repartition(1) : rdd)
        .mapPartitions(
            rows -> {
              Iterable<Object[]> values = () -> Iterators.transform(rows, SparkTestBase::getValues);
              try (LockstepClient task = LockstepClient.create(ClientConfig.of(urls, token))) {
                return List.of(handle.stageRows(MemoryRows.of(names, values), task)).iterator();
              }
            })
        .collect();
  }
}
