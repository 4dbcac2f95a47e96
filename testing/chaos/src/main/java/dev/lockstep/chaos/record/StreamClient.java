package dev.lockstep.chaos.record;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.format.schema.Identifiers;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Consumes one stream from racing clients, clones the table that they load, and audits both. Each
 * commit has a new key, so only the position prevents duplicates. The table keeps a window of
 * records, so its clone needs files that it has dropped. Thread-safe.
 */
final class StreamClient {
  private static final int WINDOW_SIZE = 20;

  private final Session session;
  private final String datasetName;
  private final String dataset;
  private final NavigableMap<Long, Long> positionsByVersion = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Long> cloneSourcesByVersion = new ConcurrentSkipListMap<>();
  private final Queue<Response> positionReads = new ConcurrentLinkedQueue<>();
  private final Queue<Response> tableReads = new ConcurrentLinkedQueue<>();

  StreamClient(Session session) {
    this.session = session;
    this.datasetName = session.generateName();
    this.dataset = Identifiers.quote(datasetName);
  }

  void createTables(RandomGenerator random) {
    ObjectNode body =
        Requests.encodeSqlCommit(
            "CREATE SCHEMA " + dataset,
            "CREATE TABLE %s.records (id BIGINT)".formatted(dataset),
            "CREATE TABLE %s.cloned (id BIGINT)".formatted(dataset));
    addAdvance(body).put("next", 0);
    Response response = session.commitWithRetries(random, body);
    recordAudit(Audit.STREAM_POSITION, response.call().isSuccess(), "tables are created", response);
    positionsByVersion.put(response.getVersion(), 0L);
    cloneSourcesByVersion.put(response.getVersion(), response.getVersion());
  }

  /** Loads the record at the stored position or, as a stale consumer, the one before it. */
  void consumeAndRead(RandomGenerator random) {
    int lag = random.nextInt(4) == 0 ? 1 : 0;
    long position = Math.max(0, parsePosition(readPosition(random)) - lag);
    ObjectNode body =
        Requests.encodeSqlCommit(
            "INSERT INTO %s.records VALUES (%d)".formatted(dataset, position),
            "DELETE FROM %s.records WHERE id = %d".formatted(dataset, position - WINDOW_SIZE));
    addAdvance(body).put("expected", position).put("next", position + 1);
    session.submitCommit(
        random,
        Audit.STREAM_POSITION,
        body,
        (response, source) -> recordAdvance(position, response, source));
    readTables(random);
  }

  private void recordAdvance(long position, Response response, RandomGenerator random) {
    if (response.call().isSuccess()) {
      positionsByVersion.put(response.getVersion(), position + 1);
    } else {
      recordAudit(
          Audit.STREAM_POSITION,
          response.call().hasError("CONFLICT") && parsePosition(readPosition(random)) > position,
          "expected=%d is refused only if the stream has advanced".formatted(position),
          response);
    }
  }

  /**
   * Clones a version whose age is up to two retention periods, so that some are about to expire.
   */
  void cloneTable(RandomGenerator random) {
    long maxAgeMillis = session.getConfig().retention().multipliedBy(2).toMillis();
    long knownVersion = session.getKnownVersion(Duration.ofMillis(random.nextLong(maxAgeMillis)));
    long version = Math.max(positionsByVersion.firstKey(), knownVersion);
    String sql =
        "CREATE OR REPLACE TABLE %1$s.cloned CLONE %1$s.records AT VERSION %2$d"
            .formatted(dataset, version);
    session.submitCommit(
        random,
        Audit.CLONE_CONTENTS,
        Requests.encodeSqlCommit(sql),
        (response, _) -> recordClone(version, response));
  }

  private void recordClone(long version, Response response) {
    if (response.call().isSuccess()) {
      cloneSourcesByVersion.put(response.getVersion(), version);
    } else if (!response.call().hasError("VERSION_EXPIRED")) {
      recordAudit(
          Audit.CLONE_CONTENTS,
          false,
          "version=%d is cloned or has expired".formatted(version),
          response);
    }
  }

  /** Call it once no write is in progress. */
  void auditReads(RandomGenerator random) {
    var _ = readPosition(random);
    readTables(random);
    List<Long> positions = List.copyOf(positionsByVersion.values());
    recordAudit(
        Audit.STREAM_POSITION,
        positions.equals(LongStream.range(0, positions.size()).boxed().toList()),
        "commits have consecutive positions",
        positionsByVersion);
    for (Response read : positionReads) {
      long position = getPosition(read.getVersion());
      recordAudit(
          Audit.STREAM_POSITION, parsePosition(read) == position, "position=" + position, read);
    }
    for (Response read : tableReads) {
      auditTable(Audit.STREAM_POSITION, read, 0, read.getVersion());
      long sourceVersion =
          requireNonNull(cloneSourcesByVersion.floorEntry(read.getVersion())).getValue();
      auditTable(Audit.CLONE_CONTENTS, read, 1, sourceVersion);
    }
  }

  private void auditTable(String auditName, Response read, int statementIndex, long version) {
    long position = getPosition(version);
    List<Long> expectedIds =
        LongStream.range(Math.max(0, position - WINDOW_SIZE), position).boxed().toList();
    JsonNode rows = read.body().path("results").path(statementIndex).path("rows");
    List<Long> ids = rows.valueStream().map(row -> row.path(0).asLong()).toList();
    recordAudit(auditName, ids.equals(expectedIds), "the rows before position=" + position, read);
  }

  private long getPosition(long version) {
    return requireNonNull(positionsByVersion.floorEntry(version)).getValue();
  }

  private ObjectNode addAdvance(ObjectNode body) {
    ObjectNode operation = body.withArrayProperty("operations").addObject();
    return operation.put("op", "advance").put("dataset", datasetName).put("stream", "records");
  }

  private Response readPosition(RandomGenerator random) {
    String path = "/v1/positions?dataset=" + URLEncoder.encode(datasetName, StandardCharsets.UTF_8);
    Response response = session.sendWithRetries(random, "GET", path, null, null);
    addRead(positionReads, response);
    return response;
  }

  private static long parsePosition(Response read) {
    return read.body().at("/positions/0/position").asLong();
  }

  private void readTables(RandomGenerator random) {
    List<String> statements =
        List.of(
            "FROM %s.records ORDER BY id".formatted(dataset),
            "FROM %s.cloned ORDER BY id".formatted(dataset));
    ObjectNode page = Requests.encodePage(Selector.LATEST, statements);
    addRead(tableReads, session.sendWithRetries(random, "POST", "/v1/query", null, page));
  }

  private void addRead(Queue<Response> reads, Response response) {
    if (response.getVersion() >= positionsByVersion.firstKey()) {
      reads.add(response);
    } else {
      recordAudit(Audit.STREAM_POSITION, false, "a read finds the tables", response);
    }
  }

  private void recordAudit(String name, boolean passed, String expectation, Object actual) {
    session.recordEvent(
        new Audit(name, passed, passed ? expectation : expectation + ": " + actual));
  }
}
