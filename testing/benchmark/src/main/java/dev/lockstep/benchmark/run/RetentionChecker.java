package dev.lockstep.benchmark.run;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.model.HistoryChecker;
import dev.lockstep.benchmark.model.Totals;
import dev.lockstep.benchmark.targets.LockstepTarget;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BigIntVector;

/** Runs the {@link RetentionChecks} on one dataset. */
final class RetentionChecker {
  /** 64 MB of Arrow data, which is far more than socket buffers hold. */
  private static final long MIN_STREAMED_ROW_COUNT = 8_000_000;

  private static final int MAX_COPY_COUNT = 2_000;

  /** The rest of the stream is still on the node when the query's duration has passed. */
  private static final double PACED_FRACTION = 0.5;

  private static final Duration LONG_QUERY_SLACK = Duration.ofMinutes(5);
  private static final List<String> LONG_QUERY_SERIES = List.of("long_query");
  private static final List<String> PIN_READ_SERIES = List.of("pinned_read");

  private final RetentionChecks checks;
  private final LockstepTarget target;
  private final DatasetDriver driver;
  private final RunClock clock;
  private final Recorder recorder;
  private final Findings findings;

  RetentionChecker(
      RetentionChecks checks,
      LockstepTarget target,
      DatasetDriver driver,
      RunClock clock,
      Recorder recorder,
      Findings findings) {
    this.checks = checks;
    this.target = target;
    this.driver = driver;
    this.clock = clock;
    this.recorder = recorder;
    this.findings = findings;
  }

  /** Runs long queries one after another while a whole one fits into the run. */
  void runLongQueries() {
    long durationNanos = checks.longQueryDuration().toNanos();
    for (long offset = 0;
        durationNanos > 0 && offset + durationNanos <= clock.getEndOffset();
        offset += durationNanos) {
      clock.waitUntil(offset);
      try {
        runLongQuery(offset + durationNanos);
        recorder.recordSuccess(offset, LONG_QUERY_SERIES);
      } catch (IOException | InterruptedException | RuntimeException e) {
        recorder.recordFailure(offset, LONG_QUERY_SERIES, e.toString());
      }
    }
  }

  /** Pins a version, and later compares every table of the dataset at that pin with the model. */
  void checkPin() {
    if (checks.pinTime() == null) {
      return;
    }
    Query audit = Query.createAudit(driver.getDataset(), driver.getDataset().tables());
    clock.waitUntil(checks.pinTime().toNanos());
    HistoryChecker.Ticket ticket = driver.getChecker().beginRead();
    try (LockstepTarget reader =
        checks.pinReadUrl() == null ? null : target.restrictToNode(checks.pinReadUrl())) {
      LockstepTarget.Pin pin = target.createPin();
      Future<List<ResultTable>> expected = inspectModel(ticket, pin.version(), audit.oracle());
      clock.waitUntil(checks.pinReadTime().toNanos());
      Target.QueryResult result =
          Objects.requireNonNullElse(reader, target).queryAtPin(audit.statements(), pin);
      recorder.recordSuccess(checks.pinReadTime().toNanos(), PIN_READ_SERIES);
      findings.checkAnswer(
          Futures.await(expected),
          result.results(),
          () -> "pin at version %d, read at version %d".formatted(pin.version(), result.version()));
    } catch (RuntimeException e) {
      driver.getChecker().endRequest(ticket);
      findings.addViolation("the pinned version could not be read: " + e);
    }
  }

  /**
   * Streams copies of all facts of the dataset, and consumes them so slowly that the node must
   * wait.
   */
  private void runLongQuery(long endOffset) throws IOException, InterruptedException {
    Dataset dataset = driver.getDataset();
    TableSpec facts = dataset.getFactTable();
    Scope scope =
        new Scope(IntStream.range(0, dataset.tenantCount()).boxed().toList(), 0, Long.MAX_VALUE);
    HistoryChecker.Ticket ticket = driver.getChecker().beginRead();
    long version = driver.getChecker().getObservedVersion();
    Totals totals =
        Futures.await(
            inspectModel(ticket, version, model -> Cell.sumAll(model.listCells(facts, scope))));
    long copyCount = Math.min(MAX_COPY_COUNT, Math.ceilDiv(MIN_STREAMED_ROW_COUNT, totals.count()));
    Column amount = facts.shape().getColumn(Row.Field.AMOUNT);
    String sql =
        "SELECT (%s * %s)::BIGINT FROM %s, (VALUES %s) copies"
            .formatted(
                amount.name(),
                BigDecimal.ONE.divide(new BigDecimal(amount.formatLiteral(1))).toPlainString(),
                facts.getQualifiedName(),
                String.join(", ", Collections.nCopies((int) copyCount, "(1)")));
    long startOffset = clock.getOffset();
    double nanosPerRow = (endOffset - startOffset) / (PACED_FRACTION * totals.count() * copyCount);
    AtomicLong rowCount = new AtomicLong();
    AtomicLong amountSum = new AtomicLong();
    target.streamQuery(
        sql,
        version,
        checks.longQueryDuration().plus(LONG_QUERY_SLACK),
        batch -> {
          BigIntVector amounts = (BigIntVector) batch.getVector(0);
          amountSum.addAndGet(
              IntStream.range(0, batch.getRowCount()).mapToLong(amounts::get).sum());
          clock.waitUntil(
              Math.min(
                  endOffset,
                  startOffset + (long) (rowCount.addAndGet(batch.getRowCount()) * nanosPerRow)));
        });
    findings.checkAnswer(
        List.of(ResultTable.ofRow(totals.count() * copyCount, totals.amount() * copyCount)),
        List.of(ResultTable.ofRow(rowCount.get(), amountSum.get())),
        () -> "long query on %s at version %d".formatted(facts.getQualifiedName(), version));
  }

  private <T> Future<T> inspectModel(
      HistoryChecker.Ticket ticket, long version, Function<DatasetModel, T> inspection) {
    CompletableFuture<T> result = new CompletableFuture<>();
    driver
        .getChecker()
        .finishRead(
            ticket,
            version,
            model -> result.complete(inspection.apply(model)),
            () ->
                result.completeExceptionally(
                    new IllegalStateException("the model has no state for version " + version)));
    return result;
  }
}
