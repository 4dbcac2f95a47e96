package dev.lockstep.differential.engine;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A new dataset of the cluster, which stands for {@link Step#DATASET} in one run of a history. */
public final class ClusterDataset {
  private static final Pattern DATASET_NAME = Pattern.compile("\\b" + Step.DATASET + "\\b");
  private static final Set<String> REFUSAL_CODES =
      Set.of("INVALID_SQL", "INVALID_DATA", "TABLE_NOT_FOUND");
  private static final String TRIGGER_TABLE = Step.DATASET + ".compaction_trigger";
  private static final int FILES_PER_COMPACTION = 16;
  private static final Duration VECTOR_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The Java executor plans no longer statement. */
  private static final String FALLBACK_PADDING = " ".repeat(100_000);

  private final ClusterClient client;
  private final String name = "differential_" + UUID.randomUUID().toString().replace("-", "");
  private long version;

  private ClusterDataset(ClusterClient client) {
    this.client = client;
  }

  public static ClusterDataset createDataset(ClusterClient client)
      throws IOException, InterruptedException {
    ClusterDataset dataset = new ClusterDataset(client);
    dataset.executeSql("CREATE SCHEMA " + Step.DATASET);
    dataset.executeSql("CREATE TABLE " + TRIGGER_TABLE + " (k INTEGER)");
    return dataset;
  }

  public void dropDataset() throws IOException, InterruptedException {
    executeSql("DROP SCHEMA " + Step.DATASET + " CASCADE");
  }

  /** Returns the version of the last commit to this dataset. */
  public long getVersion() {
    return version;
  }

  public Outcome commitOperations(List<ObjectNode> operations)
      throws IOException, InterruptedException {
    ObjectNode request = JsonNodeFactory.instance.objectNode().put("base_version", "latest");
    request.putArray("operations").addAll(operations);
    JsonNode response = sendRequest("/v1/commits", request);
    if (response.has("error")) {
      return parseFailure(response);
    }
    version = response.required("version").asLong();
    return new Outcome.Committed();
  }

  /** Reads {@code readVersion}, or the latest version if that is null. */
  public Outcome runQuery(Statement statement, @Nullable Long readVersion)
      throws IOException, InterruptedException {
    return parseResult(sendQuery(statement, readVersion));
  }

  /** Like {@link #runQuery}, but makes DuckDB run the statement. */
  public Outcome runFallback(Statement statement, @Nullable Long readVersion)
      throws IOException, InterruptedException {
    JsonNode response = sendQuery(statement.mapText(sql -> sql + FALLBACK_PADDING), readVersion);
    checkState(
        !response.at("/results/0/stats/executor").asText().equalsIgnoreCase("java"),
        "FALLBACK_PADDING no longer causes a fallback");
    return parseResult(response);
  }

  private Outcome parseResult(JsonNode response) {
    if (response.has("error")) {
      return parseFailure(response);
    }
    JsonNode result = response.requiredAt("/results/0");
    List<Outcome.Column> columns =
        result
            .required("columns")
            .valueStream()
            .map(
                column ->
                    new Outcome.Column(
                        column.required("name").asText(), column.required("type").asText()))
            .toList();
    return new Outcome.Rows(
        columns,
        result
            .required("rows")
            .valueStream()
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .mapToObj(
                            index ->
                                CanonicalValues.parseJson(
                                    columns.get(index).type(), row.required(index)))
                        .toList())
            .toList());
  }

  /**
   * Causes a compaction round, which covers all tables of the dataset, by adding files to a table
   * of its own until they are merged. Returns false after {@link #COMPACTION_TIMEOUT}.
   */
  public boolean awaitCompaction() throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long fileCount = countTriggerFiles();
    while (stopwatch.elapsed().compareTo(COMPACTION_TIMEOUT) < 0) {
      executeSql("INSERT INTO " + TRIGGER_TABLE + " VALUES (1)");
      fileCount++;
      if (fileCount >= FILES_PER_COMPACTION) {
        Thread.sleep(POLL_INTERVAL);
        if (countTriggerFiles() < fileCount) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns after {@link #VECTOR_TIMEOUT} if a merge has applied the deletes instead. */
  public void awaitDeletionVector() throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long oldCount = client.sumMetric("lockstep_deletion_vectors_total");
    while (client.sumMetric("lockstep_deletion_vectors_total") == oldCount
        && stopwatch.elapsed().compareTo(VECTOR_TIMEOUT) < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private long countTriggerFiles() throws IOException, InterruptedException {
    return sendQuery(Statement.of("SELECT k FROM " + TRIGGER_TABLE), null)
        .requiredAt("/results/0/stats/file_count")
        .asLong();
  }

  private void executeSql(String sql) throws IOException, InterruptedException {
    if (commitOperations(List.of(Step.Write.createSqlOperation(Statement.of(sql))))
        instanceof Outcome.Failure failure) {
      throw new IOException(sql + " failed in dataset " + name + ": " + failure.message());
    }
  }

  private JsonNode sendQuery(Statement statement, @Nullable Long readVersion)
      throws IOException, InterruptedException {
    ObjectNode request =
        JsonNodeFactory.instance
            .objectNode()
            .put("sql", statement.sql())
            .put("dataset", Step.DATASET)
            .put("version", readVersion);
    request.putArray("parameters").addAll(statement.parameters());
    return sendRequest("/v1/query", request);
  }

  private JsonNode sendRequest(String path, ObjectNode request)
      throws IOException, InterruptedException {
    return client.postJson(path, DATASET_NAME.matcher(request.toString()).replaceAll(name));
  }

  private Outcome parseFailure(JsonNode response) {
    String code = response.at("/error/code").asText();
    return new Outcome.Failure(
        code + ": " + response.at("/error/message").asText().replace(name, Step.DATASET),
        REFUSAL_CODES.contains(code));
  }
}
