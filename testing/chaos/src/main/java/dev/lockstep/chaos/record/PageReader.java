package dev.lockstep.chaos.record;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Denial;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.ScanResult;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.history.Selector.Form;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads pages through every interface, and records a digest of each statement's rows. */
final class PageReader {
  /** Shorter than the longest faults, so that reads are both answered and refused. */
  private static final long MAX_STALENESS_MILLIS = 8_000;

  private static final int PANEL_COUNT = 3;
  private static final Pattern AGGREGATED_FILES = Pattern.compile("aggregated_file_count=[1-9]");

  /** Runs {@code statements} at one version. */
  private interface PageClient {
    Response readPage(Selector selector, List<String> statements, RandomGenerator random);
  }

  private final Session session;
  private final Workload workload;
  private final JavaClient java;
  private final PostgresClient postgres;
  private final @Nullable PythonClient python;

  PageReader(
      Session session,
      Workload workload,
      JavaClient java,
      PostgresClient postgres,
      @Nullable PythonClient python) {
    this.session = session;
    this.workload = workload;
    this.java = java;
    this.postgres = postgres;
    this.python = python;
  }

  /** Returns any selector but a pin or tag. Some versions are old enough to have expired. */
  private Selector generateSelector(RandomGenerator random) {
    long retentionMillis = session.getConfig().retention().toMillis();
    Duration age = Duration.ofMillis(random.nextLong(retentionMillis));
    return switch (random.nextInt(20)) {
      case 0, 1, 2 ->
          new Selector(Selector.Kind.MIN_VERSION, session.getKnownVersion(Duration.ZERO), "");
      case 3, 4 -> Selector.forVersion(session.getKnownVersion(Duration.ZERO));
      case 5 -> Selector.forVersion(session.getKnownVersion(age));
      case 6 -> Selector.forVersion(session.getKnownVersion(age.multipliedBy(5)));
      case 7 ->
          new Selector(
              Selector.Kind.TIMESTAMP,
              0,
              Instant.now()
                  .minus(random.nextBoolean() ? age : Duration.ZERO)
                  .truncatedTo(ChronoUnit.MILLIS)
                  .toString());
      default -> Selector.LATEST;
    };
  }

  void readTenantPage(Tenant tenant, RandomGenerator random) {
    Selector selector = generateSelector(random);
    PageClient client =
        random.nextInt(4) == 0
            ? tenant.postgres()::readPage
            : (field, statements, _) ->
                tenant
                    .api()
                    .sendRequest(
                        session.pickNode(random),
                        "POST",
                        "/v1/query",
                        null,
                        Requests.encodePage(field, statements));
    Form form = selector.kind() == Selector.Kind.LATEST ? Form.FIELD : Form.COMMENT;
    List<Scan> scans = workload.generatePage(random);
    readSelects(client, selector, form, generateSelects(scans, random), tenant.policy(), random);
  }

  /** A view that only ever reads its table's rows would pass every check of its contents. */
  void auditPartialAggregates(RandomGenerator random) {
    Select select = new Select(new Scan(workload.getLargeTable(), Filter.ALL), true, false, true);
    Response response =
        session.retryUntil(
            random,
            () -> readOverHttp(Selector.LATEST, List.of("EXPLAIN " + select.toSql()), random),
            PageReader::usesPartialAggregates);
    session.recordEvent(
        new Audit("partial aggregates", usesPartialAggregates(response), response.toString()));
  }

  private static boolean usesPartialAggregates(Response plan) {
    return AGGREGATED_FILES.matcher(plan.body().toString()).find();
  }

  void readPageWithStaleness(RandomGenerator random) {
    StalePageClient client =
        (selector, statements, _) ->
            session.sendRequest(
                random,
                "POST",
                "/v1/query",
                null,
                Requests.encodePage(selector, statements)
                    .put("max_staleness_ms", MAX_STALENESS_MILLIS));
    readScans(client, Selector.LATEST, Form.FIELD, workload.generatePage(random), random);
  }

  void readRandomPage(RandomGenerator random) {
    Selector selector = generateSelector(random);
    // The panels of a dashboard share a timestamp, and must read one version.
    int pageCount = selector.kind() == Selector.Kind.TIMESTAMP ? PANEL_COUNT : 1;
    for (int index = 0; index < pageCount; index++) {
      readPage(selector, random);
    }
  }

  void readPage(Selector selector, RandomGenerator random) {
    List<Scan> scans = workload.generatePage(random);
    boolean hasSelector = selector.kind() != Selector.Kind.LATEST;
    Form form = hasSelector && random.nextInt(3) == 0 ? Form.COMMENT : Form.FIELD;
    int draw = random.nextInt(10);
    if (draw < 2) {
      if (hasSelector && form == Form.FIELD) {
        form = selector.kind() == Selector.Kind.PIN ? Form.COMMENT : Form.SETTING;
      }
      readScans(postgres::readPage, selector, form, scans, random);
    } else if (draw == 2) {
      readScans(
          (field, statements, _) -> java.readPage(field, statements),
          selector,
          form,
          scans,
          random);
    } else if (draw == 3 && python != null) {
      // An Arrow response holds one statement.
      readScans(
          (field, statements, _) -> requireNonNull(python).readPage(field, statements),
          selector,
          form,
          List.of(Workload.pickElement(scans, random)),
          random);
    } else {
      readScans(this::readOverHttp, selector, form, scans, random);
    }
  }

  /** Reads in a transaction that is idle until nothing else can be retaining its version. */
  void readInLongTransaction(RandomGenerator random, Runnable idleAction) {
    readScans(
        (setting, statements, _) -> postgres.readPage(setting, statements, random, idleAction),
        new Selector(Selector.Kind.MIN_VERSION, session.getKnownVersion(Duration.ZERO), ""),
        Form.SETTING,
        workload.generatePage(random),
        random);
  }

  void readAllTables(RandomGenerator random) {
    List<Select> selects =
        workload.listTables().stream()
            .map(table -> Select.generateTableSelect(new Scan(table, Filter.ALL), random))
            .toList();
    session.retryUntil(
        random,
        () -> readSelects(this::readOverHttp, Selector.LATEST, Form.FIELD, selects, null, random),
        read -> !read.call().isRetryable());
  }

  private Response readOverHttp(
      Selector selector, List<String> statements, RandomGenerator random) {
    return session.sendRequest(
        random, "POST", "/v1/query", null, Requests.encodePage(selector, statements));
  }

  private void readScans(
      PageClient client, Selector selector, Form form, List<Scan> scans, RandomGenerator random) {
    readSelects(client, selector, form, generateSelects(scans, random), null, random);
  }

  private static List<Select> generateSelects(List<Scan> scans, RandomGenerator random) {
    return scans.stream().map(scan -> Select.generateSelect(scan, random)).toList();
  }

  @CanIgnoreReturnValue
  private Read readSelects(
      PageClient client,
      Selector selector,
      Form form,
      List<Select> selects,
      @Nullable Filter policy,
      RandomGenerator random) {
    String comment =
        form == Form.COMMENT ? " /* lockstep " + Requests.formatSelector(selector) + " */" : "";
    Response response =
        client.readPage(
            form == Form.COMMENT ? Selector.LATEST : selector,
            selects.stream().map(select -> select.toSql() + comment).toList(),
            random);
    List<ScanResult> results = new ArrayList<>();
    for (int i = 0; response.call().isSuccess() && i < selects.size(); i++) {
      results.add(
          selects.get(i).decodeResult(response.body().required("results").required(i), policy));
    }
    JsonNode staleness = response.body().path("staleness_ms");
    Selector recorded =
        staleness.isMissingNode()
            ? selector
            : Selector.forStaleRead(
                staleness.asLong(), client instanceof StalePageClient ? MAX_STALENESS_MILLIS : 0);
    Read read = new Read(response.call(), recorded, form, response.getVersion(), results);
    if (policy != null && isDenial(response.call(), selector)) {
      List<Table> tables = selects.stream().map(select -> select.scan().table()).toList();
      session.recordEvent(new Denial(response.call(), selector, tables));
    } else {
      session.recordEvent(read);
    }
    return read;
  }

  /**
   * A timestamp can also precede the tables. A drop between the translation of a statement and its
   * execution gives {@code 40001} on the PostgreSQL port.
   */
  private static boolean isDenial(Call call, Selector selector) {
    return call.hasError("ATTEMPT_DISCARDED")
        || (call.hasError("TABLE_NOT_FOUND") && selector.kind() != Selector.Kind.TIMESTAMP);
  }

  /** The only client whose requests allow a stale answer. */
  private interface StalePageClient extends PageClient {}
}
