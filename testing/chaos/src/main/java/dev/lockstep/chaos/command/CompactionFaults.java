package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes tables that are hard to compact, and checks that compaction finishes with every row. Each
 * fault uses its own dataset, and returns a description.
 */
final class CompactionFaults implements AutoCloseable {
  private static final Duration COMPACTION_TIMEOUT = Duration.ofMinutes(4);

  /** No flood runs beside these faults, so a node may refuse a small query only for a moment. */
  private static final Duration MAX_REFUSAL_DURATION = Duration.ofSeconds(5);

  /** That of every cluster with the bundled store. */
  private static final String WAREHOUSE_LOCATION = "s3://lockstep/warehouse";

  private final ClusterAdmin admin;
  private final SplittableRandom random;
  private final LockstepClient client;
  private final String dataset;
  private final String table;
  private final String otherTable;
  private final Map<String, Long> expectedLengths = new HashMap<>();
  private final Map<String, Long> pendingLengths = new HashMap<>();
  private int refusalCount;

  CompactionFaults(ClusterAdmin admin, SplittableRandom random) {

    this.admin = admin;
    this.random = random;
    this.client = admin.createClient();
    this.dataset = "compaction_" + Long.toHexString(random.nextLong());
    this.table = dataset + ".target";
    this.otherTable = dataset + ".other";
  }

  /** Writes 600 MB of strings that compress to almost nothing. */
  String writeLargeStrings() throws IOException, InterruptedException {
    createTables();
    for (int index = 0; index < 24; index++) {
      List<String> bodies =
          Stream.generate(() -> generateText(750).repeat(1_000)).limit(25).toList();
      commitTransaction(transaction -> appendFile(transaction, table, bodies));
    }
    return waitForCompaction(table, /* maxFileCount= */ 16);
  }

  /**
   * Writes more small files outside a pack than one plan can list, and then deletes and appends.
   */
  String writeManyFiles() throws IOException, InterruptedException {
    createTables();
    commitTransaction(
        transaction -> {
          // These fill the commit's pack.
          for (int index = 0; index < 700; index++) {
            appendFile(transaction, otherTable, List.of(generateText(50_000)));
          }
          for (int index = 0; index < 4_300; index++) {
            appendFile(transaction, table, List.of(generateText(index % 2 == 0 ? 28_000 : 20_000)));
          }
        });
    commitTransaction(
        transaction -> transaction.executeSql("DELETE FROM " + table + " WHERE ts IS NULL"));
    exceedBacklogLimit(table);
    return waitForCompaction(table, /* maxFileCount= */ 20);
  }

  /** Removes a table's file from the store while its dataset takes commits, and puts it back. */
  String removeFile() throws IOException, InterruptedException {
    createTables();
    try (ObjectStore store =
        S3ObjectStore.open(
            ClusterAdmin.createStoreConfig(admin.getCluster(), WAREHOUSE_LOCATION))) {
      Map<String, byte[]> objects = commitObservedFile(store);
      checkState(store.deleteObjects(objects.keySet()).isEmpty(), "the store refused a delete");
      appendSmallFiles(table);
      Polling.waitUntil(
          "a node reports a failing table",
          COMPACTION_TIMEOUT,
          () -> admin.countFailingTables() > 0);
      exceedBacklogLimit(otherTable);
      exceedBacklogLimit(table);
      objects.forEach(store::putIfAbsent);
    }
    Polling.waitUntil(
        "no node reports a failing table",
        COMPACTION_TIMEOUT,
        () -> admin.countFailingTables() == 0);
    return waitForCompaction(otherTable, /* maxFileCount= */ 8)
        + ", "
        + waitForCompaction(table, /* maxFileCount= */ 8);
  }

  /** Returns the content of the objects that the commit uploaded, by key. */
  private Map<String, byte[]> commitObservedFile(ObjectStore store) {
    Map<String, byte[]> objects = new HashMap<>();
    ObjectStore observedStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            objects.put(key, content);
            super.putIfAbsent(key, content);
          }
        };
    List<String> bodies = List.of(generateText(100));
    commitTransaction(
        transaction ->
            transaction.append(
                List.of(
                    transaction
                        .createStagingHandle(table)
                        .stageRows(createRows(table, bodies), observedStore))));
    return objects;
  }

  /** These commits all succeed only if compaction proceeds meanwhile. */
  private void exceedBacklogLimit(String name) {
    for (int index = 0; index < 25; index++) {
      appendSmallFiles(name);
    }
  }

  private void appendSmallFiles(String name) {
    commitTransaction(
        transaction -> {
          for (int index = 0; index < 100; index++) {
            appendFile(transaction, name, List.of(generateText(3)));
          }
        });
  }

  private void createTables() {
    commitTransaction(
        transaction -> {
          transaction.executeSql("CREATE SCHEMA " + dataset);
          for (String name : List.of(table, otherTable)) {
            transaction.executeSql("CREATE TABLE " + name + " (ts TIMESTAMP, body VARCHAR)");
          }
        });
  }

  private void commitTransaction(Consumer<Transaction> body) {
    client.runRepeatableTransaction(
        dataset + "/" + random.nextLong(),
        transaction -> {
          // The client runs the body again after a refusal.
          pendingLengths.clear();
          body.accept(transaction);
        });
    pendingLengths.forEach((name, length) -> expectedLengths.merge(name, length, Long::sum));
  }

  private void appendFile(Transaction transaction, String name, List<String> bodies) {
    transaction.append(name, createRows(name, bodies));
  }

  private RowSource createRows(String name, List<String> bodies) {
    bodies.forEach(body -> pendingLengths.merge(name, (long) body.length(), Long::sum));
    LocalDateTime time = LocalDateTime.now(ZoneOffset.UTC);
    return MemoryRows.of(bodies.stream().map(body -> Map.of("ts", time, "body", body)).toList());
  }

  private String generateText(int randomByteCount) {
    byte[] bytes = new byte[randomByteCount];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private String waitForCompaction(String name, int maxFileCount)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        name + " has at most " + maxFileCount + " files",
        COMPACTION_TIMEOUT,
        () -> countFiles(name) <= maxFileCount);
    Object length =
        client
            .query(Query.of("SELECT sum(strlen(body))::BIGINT FROM " + name))
            .getRows()
            .getFirst()
            .getFirst();
    checkState(
        Objects.equals(length, expectedLengths.get(name)),
        "%s has %s bytes of text, expected %s",
        name,
        length,
        expectedLengths.get(name));
    long fileCount = countFiles(name);
    String description =
        "%s in %d files after %d refused queries".formatted(name, fileCount, refusalCount);
    commitTransaction(transaction -> transaction.executeSql("DROP TABLE " + name));
    return description;
  }

  private long countFiles(String name) throws IOException, InterruptedException {
    URI node = admin.getCluster().getNodeUrls().getFirst();
    String sql = "SELECT count(DISTINCT ts) FROM " + name;
    List<JsonNode> responses =
        admin.sendUntilAdmitted(node, sql, ClusterAdmin.QUERY_TIMEOUT, MAX_REFUSAL_DURATION);
    refusalCount += responses.size() - 1;
    JsonNode response = responses.getLast();
    checkState(!response.has("error"), "%s failed: %s", sql, response);
    return response.requiredAt("/results/0/stats/file_count").asLong();
  }

  @Override
  public void close() {
    client.close();
  }
}
