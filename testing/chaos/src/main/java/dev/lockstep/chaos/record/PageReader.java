package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.ScanResult;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Digest;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Reads pages, and records a digest of each statement's rows. */
final class PageReader {
  private static final String DIGEST_COLUMNS = "count(*), coalesce(sum(" + Row.HASH_SQL + "), 0)";

  private final Session session;
  private final Workload workload;

  PageReader(Session session, Workload workload) {
    this.session = session;
    this.workload = workload;
  }

  /** Reads with any selector but a pin or tag. Some versions are old enough to have expired. */
  void readRandomPage(RandomGenerator random) {
    long retentionMillis = session.getConfig().retention().toMillis();
    Duration age = Duration.ofMillis(random.nextLong(retentionMillis));
    Selector selector =
        switch (random.nextInt(20)) {
          case 0, 1, 2 ->
              new Selector(Selector.Kind.MIN_VERSION, session.getKnownVersion(Duration.ZERO), "");
          case 3, 4 -> Selector.forVersion(session.getKnownVersion(Duration.ZERO));
          case 5 -> Selector.forVersion(session.getKnownVersion(age));
          case 6 -> Selector.forVersion(session.getKnownVersion(age.multipliedBy(5)));
          case 7 -> new Selector(Selector.Kind.TIMESTAMP, 0, Instant.now().minus(age).toString());
          default -> Selector.LATEST;
        };
    readPage(selector, random);
  }

  void readPage(Selector selector, RandomGenerator random) {
    readScans(selector, workload.generatePage(random), random);
  }

  void readAllTables(RandomGenerator random) {
    List<Scan> scans =
        workload.listTables().stream().map(table -> new Scan(table, Filter.ALL)).toList();
    session.retryUntil(
        random,
        () -> readScans(Selector.LATEST, scans, random),
        read -> !read.call().isRetryable());
  }

  @CanIgnoreReturnValue
  private Read readScans(Selector selector, List<Scan> scans, RandomGenerator random) {
    // Aggregates and plain scans can take different paths through the engine.
    List<Boolean> aggregated =
        scans.stream()
            .map(scan -> scan.table().kind() == Table.Kind.LEDGER || random.nextInt(3) == 0)
            .toList();
    ObjectNode body = Requests.encodeSelector(selector);
    ArrayNode statements = body.putArray("statements");
    for (int i = 0; i < scans.size(); i++) {
      String columns = aggregated.get(i) ? DIGEST_COLUMNS : "*";
      statements.addObject().put("sql", Requests.formatSelect(columns, scans.get(i)));
    }
    ApiClient.Response response = session.sendRequest(random, "POST", "/v1/query", null, body);
    List<ScanResult> results = new ArrayList<>();
    for (int i = 0; response.call().isSuccess() && i < scans.size(); i++) {
      JsonNode result = response.body().required("results").required(i);
      Scan scan = scans.get(i);
      results.add(aggregated.get(i) ? decodeAggregate(scan, result) : decodeRows(scan, result));
    }
    Read read = new Read(response.call(), selector, response.getVersion(), results);
    session.recordEvent(read);
    return read;
  }

  private static ScanResult decodeAggregate(Scan scan, JsonNode result) {
    JsonNode row = result.required("rows").required(0);
    return new ScanResult(
        scan, List.of(), new Digest(row.required(0).asLong(), row.required(1).asLong()));
  }

  private static ScanResult decodeRows(Scan scan, JsonNode result) {
    List<String> columns =
        result.required("columns").valueStream().map(c -> c.required("name").asText()).toList();
    Stream<Row> rows = result.required("rows").valueStream().map(row -> decodeRow(columns, row));
    return new ScanResult(scan, columns, Digest.summarizeRows(rows));
  }

  private static Row decodeRow(List<String> columns, JsonNode values) {
    JsonNode note = values.path(columns.indexOf("note"));
    return new Row(
        values.path(columns.indexOf("id")).asLong(-1),
        values.path(columns.indexOf("bucket")).asLong(-1),
        values.path(columns.indexOf("amount")).asLong(-1),
        note.isNull() ? null : Long.valueOf(note.asLong(-1)));
  }
}
