package dev.lockstep.chaos.check;

import static dev.lockstep.chaos.check.HistoryBuilder.ACCOUNTS;
import static dev.lockstep.chaos.check.HistoryBuilder.EVENTS;
import static dev.lockstep.chaos.check.HistoryBuilder.RETENTION;
import static dev.lockstep.chaos.check.HistoryBuilder.createResult;
import static dev.lockstep.chaos.check.HistoryBuilder.createViewResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Denial;
import dev.lockstep.chaos.history.Event.Fault;
import dev.lockstep.chaos.history.Event.Hold;
import dev.lockstep.chaos.history.Event.LateCommit;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.SerializationFailure;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.History;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test extends a valid history, and expects exactly the promises that its change breaks. */
final class HistoryCheckerTest {
  private static final Row ACCOUNT = new Row(1, 3, 100, 7L);
  private static final Row MOVED_ACCOUNT = new Row(1, 4, 100, 7L);
  private static final Row EVENT = new Row(2, 3, 200, null);
  private static final Scan BUCKET_3 = new Scan(ACCOUNTS, Filter.forValue(Filter.Column.BUCKET, 3));
  private static final Filter BUCKET_4 = Filter.forValue(Filter.Column.BUCKET, 4);
  private static final Commit APPEND =
      Commit.forLatest(List.of(new Insert(EVENTS, List.of(EVENT))));

  private final HistoryBuilder history = new HistoryBuilder(0);

  @BeforeEach
  void commitToBothTablesAtVersion2() {
    history.addCommit(
        "first",
        2,
        Commit.forLatest(
            List.of(new Insert(ACCOUNTS, List.of(ACCOUNT)), new Insert(EVENTS, List.of(EVENT)))));
    history.addRead(
        Selector.LATEST, 2, createResult(ACCOUNTS, ACCOUNT), createResult(EVENTS, EVENT));
  }

  @Test
  void acceptsValidHistory() {
    history.addRead(Selector.forVersion(1), 1, createResult(ACCOUNTS), createResult(EVENTS));
    // Maintenance uses versions too.
    history.addRead(Selector.LATEST, 9, createResult(EVENTS, EVENT));
    history.addFailedRead(Selector.LATEST, "UNAVAILABLE");
    assertViolations();
  }

  @Test
  void detectsLostOutcome() {
    history.addLookup("first", "absent", 0);
    assertViolations(Promise.DURABILITY);
  }

  @Test
  void detectsLostRows() {
    history.addRead(Selector.LATEST, 3, createResult(ACCOUNTS), createResult(EVENTS));
    assertViolations(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void acceptsViewAndTenantResultsThatEqualTheModel() {
    history.addRead(
        Selector.LATEST,
        2,
        createViewResult(null, EVENT),
        createViewResult(BUCKET_3.filter(), EVENT),
        createViewResult(BUCKET_4));
    assertViolations();
  }

  @Test
  void detectsStaleMaterializedView() {
    history.addRead(Selector.LATEST, 2, createViewResult(null));
    assertViolations(Promise.VIEW_CONTENTS);
  }

  @Test
  void detectsRowOfAnotherTenant() {
    history.addRead(Selector.LATEST, 2, createViewResult(BUCKET_4, EVENT));
    assertViolations(Promise.ROW_POLICY);
  }

  @Test
  void detectsMissingRowOfTenant() {
    history.addRead(Selector.LATEST, 2, createViewResult(BUCKET_3.filter()));
    assertViolations(Promise.ROW_POLICY);
  }

  @Test
  void acceptsDenialOfTableThatWasDroppedAfterItsVersion() {
    history.addCommit("second", 3, Commit.forLatest(List.of(new ReplaceTable(EVENTS))));
    addDenial(Selector.forVersion(2), EVENTS);
    history.addRead(Selector.LATEST, 3, createResult(EVENTS));
    assertViolations();
  }

  @ParameterizedTest
  @CsvSource({"3, EVENTS", "2, ACCOUNTS"})
  void detectsDenialOfTableThatWasNotDroppedAfterItsVersion(long version, Table.Kind kind) {
    history.addCommit("second", 3, Commit.forLatest(List.of(new ReplaceTable(EVENTS))));
    addDenial(Selector.forVersion(version), new Table(EVENTS.dataset(), kind));
    history.addRead(Selector.LATEST, 3, createResult(EVENTS));
    assertViolations(Promise.ROW_POLICY);
  }

  @ParameterizedTest
  @CsvSource({"LATEST, 0", "VERSION, 2", "MIN_VERSION, 2", "TIMESTAMP, 0"})
  void acceptsPostgresSerializationFailureOfPageDuringDrop(Selector.Kind kind, long version) {
    addDiscardedPage(
        "postgresql://node", new Selector(kind, version, ""), /* overlapsDrop= */ true);
    assertViolations();
  }

  @ParameterizedTest
  @CsvSource({"LATEST, 0", "VERSION, 2", "MIN_VERSION, 2", "TIMESTAMP, 0"})
  void detectsPostgresSerializationFailureOfPageAfterDrop(Selector.Kind kind, long version) {
    addDiscardedPage(
        "postgresql://node", new Selector(kind, version, ""), /* overlapsDrop= */ false);
    assertViolations(Promise.ROW_POLICY);
  }

  @Test
  void detectsDiscardedHttpPageDuringDrop() {
    addDiscardedPage("http://node", Selector.LATEST, /* overlapsDrop= */ true);
    assertViolations(Promise.ROW_POLICY);
  }

  private void addDiscardedPage(String node, Selector selector, boolean overlapsDrop) {
    Call beforeDrop = history.createCall();
    history.addCommit("second", 3, Commit.forLatest(List.of(new ReplaceTable(EVENTS))));
    Call afterDrop = history.createCall();
    long startMicros = (overlapsDrop ? beforeDrop : afterDrop).startMicros();
    Call call = new Call(node, startMicros, afterDrop.endMicros(), "ATTEMPT_DISCARDED", null);
    history.addEvent(new Denial(call, selector, List.of(EVENTS)));
    history.addRead(Selector.LATEST, 3, createResult(EVENTS));
  }

  private void addDenial(Selector selector, Table table) {
    history.addEvent(new Denial(history.createCall("TABLE_NOT_FOUND"), selector, List.of(table)));
  }

  @Test
  void rejectsViewAsFinalReadOfItsTable() {
    history.addCommit("second", 3, APPEND);
    history.addRead(Selector.LATEST, 3, createViewResult(null, EVENT, EVENT));
    assertViolations(Promise.COMPLETE_HISTORY);
  }

  @Test
  void detectsPartlyVisibleCommit() {
    history.addRead(Selector.forVersion(1), 1, createResult(ACCOUNTS), createResult(EVENTS, EVENT));
    assertViolations(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void detectsCommitAppliedTwice() {
    history.addRead(Selector.LATEST, 3, createResult(EVENTS, EVENT, EVENT));
    assertViolations(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void detectsVisibleRowsOfAbsentKey() {
    history.addFailedCommit("lost", APPEND, Call.NO_RESPONSE, "absent");
    history.addRead(Selector.LATEST, 3, createResult(EVENTS, EVENT, EVENT));
    assertViolations(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void acceptsCommitKnownOnlyFromLookup() {
    history.addFailedCommit("unknown", APPEND, "OUTCOME_UNKNOWN", "pending");
    history.addRead(Selector.LATEST, 3, createResult(EVENTS, EVENT, EVENT));
    history.addLookup("unknown", "committed", 3);
    assertViolations();
  }

  @Test
  void detectsOldValuesInReplacedColumn() {
    history.addCommit("alter", 3, Commit.forLatest(List.of(new ReplaceColumn(ACCOUNTS))));
    history.addRead(Selector.LATEST, 3, createResult(ACCOUNTS, ACCOUNT));
    assertViolations(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void detectsMissingColumn() {
    history.addCommit("alter", 3, Commit.forLatest(List.of(new AddColumn(ACCOUNTS, "extra"))));
    history.addRead(Selector.LATEST, 3, createResult(ACCOUNTS, ACCOUNT));
    assertViolations(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void detectsTagThatReadsAnotherVersion() {
    history.addRead(new Selector(Selector.Kind.TAG, 1, "t"), 2, createResult(EVENTS, EVENT));
    assertViolations(Promise.SELECTED_VERSION);
  }

  @Test
  void detectsStaleLatestRead() {
    history.addRead(Selector.LATEST, 1, createResult(EVENTS));
    assertViolations(Promise.FRESHNESS);
  }

  @Test
  void acceptsStaleReadWithinItsBound() {
    history.addRead(Selector.forStaleRead(1000, 1000), 1, createResult(EVENTS));
    assertViolations();
  }

  @Test
  void detectsReadThatIsOlderThanItReports() {
    history.advanceTime(Duration.ofSeconds(2));
    history.addRead(Selector.forStaleRead(1000, 5000), 1, createResult(EVENTS));
    assertViolations(Promise.STALENESS_BOUND);
  }

  @Test
  void detectsReadThatIsOlderThanItsRequestAllows() {
    history.addRead(Selector.forStaleRead(1001, 1000), 1, createResult(EVENTS));
    assertViolations(Promise.STALENESS_BOUND);
  }

  @Test
  void acceptsOldVersionInReadConcurrentWithCommit() {
    long startMicros = history.getTimeMicros();
    history.addCommit("second", 3, APPEND);
    Call call = new Call("node", startMicros, history.getTimeMicros(), null, null);
    history.addEvent(
        new Read(
            call, Selector.LATEST, Selector.Form.FIELD, 2, List.of(createResult(EVENTS, EVENT))));
    history.addRead(Selector.LATEST, 3, createResult(EVENTS, EVENT, EVENT));
    assertViolations();
  }

  @Test
  void detectsReadBelowMinVersion() {
    history.addRead(new Selector(Selector.Kind.MIN_VERSION, 2, ""), 1, createResult(EVENTS));
    assertViolations(Promise.FRESHNESS);
  }

  @Test
  void detectsCommitOrderedBeforeKnownVersion() {
    history.addRead(Selector.LATEST, 5, createResult(EVENTS, EVENT, EVENT));
    history.addCommit("second", 4, APPEND);
    assertViolations(Promise.FRESHNESS);
  }

  @Test
  void acceptsIntentPendingFor29Seconds() {
    addAbandonedAttempt(Duration.ofSeconds(29));
    assertViolations();
  }

  @Test
  void detectsIntentPendingFor31Seconds() {
    addAbandonedAttempt(Duration.ofSeconds(31));
    assertViolations(Promise.INTENT_RECOVERY);
  }

  @Test
  void detectsCommitOfDiscardedAttempt() {
    history.addEvent(new LateCommit("late", history.createCall(), 3));
    assertViolations(Promise.INTENT_RECOVERY);
  }

  @Test
  void detectsSecondOutcome() {
    history.addLookup("first", "refused", 0);
    assertViolations(Promise.SINGLE_OUTCOME);
  }

  @Test
  void detectsRetryThatIsNotReplayed() {
    history.addEvent(new Send("first", history.createCall(), false, 2, false));
    history.addLookup("first", "committed", 2);
    assertViolations(Promise.SINGLE_OUTCOME);
  }

  @Test
  void detectsAcceptedKeyReuse() {
    history.addEvent(new Send("first", history.createCall(), true, 2, true));
    history.addLookup("first", "committed", 2);
    assertViolations(Promise.SINGLE_OUTCOME);
  }

  @Test
  void detectsOutcomeOfKeyThatWasNeverSubmitted() {
    history.addLookup("abandoned", "committed", 3);
    assertViolations(Promise.SINGLE_OUTCOME);
  }

  @Test
  void detectsTwoKeysWithOneVersion() {
    history.addCommit("second", 2, APPEND);
    assertViolations(Promise.SINGLE_OUTCOME, Promise.FRESHNESS);
  }

  @Test
  void detectsAcceptedWriteOfChangedKey() {
    history.addCommit("second", 3, createUpsert(1, MOVED_ACCOUNT));
    history.addRead(Selector.LATEST, 3, createResult(ACCOUNTS, MOVED_ACCOUNT));
    assertViolations(Promise.CONFLICT_REFUSAL);
  }

  @Test
  void detectsAcceptedReadOfRowThatLeftThePredicate() {
    history.addCommit("move", 3, createUpsert(2, MOVED_ACCOUNT));
    history.addCommit(
        "reader", 4, new Commit(Commit.Base.NUMERIC, 2, APPEND.operations(), List.of(BUCKET_3)));
    history.addRead(
        Selector.LATEST,
        4,
        createResult(ACCOUNTS, MOVED_ACCOUNT),
        createResult(EVENTS, EVENT, EVENT));
    assertViolations(Promise.CONFLICT_REFUSAL);
  }

  @Test
  void acceptsRefusalOfChangedKey() {
    history.addFailedCommit("second", createUpsert(1, MOVED_ACCOUNT), "CONFLICT", "refused");
    assertViolations();
  }

  @Test
  void acceptsRefusalForAddedColumnOnlyInSourceOfCopy() {
    history.addCommit("alter", 3, Commit.forLatest(List.of(new AddColumn(ACCOUNTS, "extra"))));
    Commit copy =
        new Commit(Commit.Base.NUMERIC, 2, List.of(new Copy(EVENTS, BUCKET_3)), List.of());
    history.addFailedCommit("copy", copy, "CONFLICT", "refused");
    assertViolations(Promise.COMPLETE_HISTORY);
    history.addFailedCommit("upsert", createUpsert(2, ACCOUNT), "CONFLICT", "refused");
    assertViolations(Promise.NO_FALSE_CONFLICT, Promise.COMPLETE_HISTORY);
  }

  @Test
  void detectsAcceptedCopyFromAlteredTable() {
    history.addCommit("alter", 3, Commit.forLatest(List.of(new AddColumn(ACCOUNTS, "extra"))));
    history.addCommit(
        "copy",
        4,
        new Commit(Commit.Base.NUMERIC, 2, List.of(new Copy(EVENTS, BUCKET_3)), List.of()));

    assertViolations(Promise.CONFLICT_REFUSAL, Promise.COMPLETE_HISTORY);
  }

  @Test
  void detectsAcceptedAppendToTableWithReplacedColumn() {
    history.addCommit("alter", 3, Commit.forLatest(List.of(new ReplaceColumn(EVENTS))));
    history.addCommit("append", 4, APPEND.withBase(Commit.Base.NUMERIC, 2));

    assertViolations(Promise.CONFLICT_REFUSAL, Promise.COMPLETE_HISTORY);
  }

  @Test
  void acceptsSerializationFailureOnlyAfterConflictingCommit() {
    addSerializationFailure(1);
    assertViolations();

    addSerializationFailure(2);
    assertViolations(Promise.NO_FALSE_CONFLICT);
  }

  @Test
  void detectsTimestampThatSelectsTwoVersions() {
    addTimestampRead("2027-01-08T10:00:00Z", 1);
    addTimestampRead("2027-01-08T10:00:00Z", 2);

    assertViolations(Promise.TIMESTAMP_ORDER);
  }

  @Test
  void detectsLaterTimestampThatSelectsEarlierVersion() {
    addTimestampRead("2027-01-08T10:00:00.500Z", 2);
    addTimestampRead("2027-01-08T10:00:00Z", 1);
    assertViolations();

    addTimestampRead("2027-01-08T10:00:01Z", 1);
    assertViolations(Promise.TIMESTAMP_ORDER);
  }

  @Test
  void detectsFaultWithUndocumentedOutcome() {
    history.addEvent(new Fault("query-cancel", "", 0, 1, "the statement still runs"));

    assertViolations(Promise.FAULT_CONTAINMENT);
  }

  @Test
  void detectsRefusalOfUnchangedKey() {
    history.addFailedCommit("second", createUpsert(1, EVENT), "CONFLICT", "refused");
    assertViolations(Promise.NO_FALSE_CONFLICT);
  }

  @Test
  void detectsRefusalJustifiedOnlyByLaterCommit() {
    history.addFailedCommit("second", createUpsert(2, ACCOUNT), "CONFLICT", "refused");
    history.addCommit("third", 3, createUpsert(2, MOVED_ACCOUNT));
    history.addRead(Selector.LATEST, 3, createResult(ACCOUNTS, MOVED_ACCOUNT));
    assertViolations(Promise.NO_FALSE_CONFLICT);
  }

  @Test
  void detectsExpiryOfRenewedPin() {
    addRenewedPinAndExpiry(RETENTION.minusSeconds(1));
    assertViolations(Promise.RETENTION);
  }

  @Test
  void acceptsExpiryOfPinAfterRetention() {
    addRenewedPinAndExpiry(RETENTION.plusSeconds(1));
    assertViolations();
  }

  @Test
  void detectsExpiryOfRecentlyReadVersion() {
    history.addFailedRead(Selector.forVersion(2), "VERSION_EXPIRED");
    assertViolations(Promise.RETENTION);
  }

  @Test
  void detectsExpiryOfRecentBase() {
    history.addFailedCommit("second", createUpsert(2, ACCOUNT), "VERSION_EXPIRED", "absent");
    assertViolations(Promise.RETENTION);
  }

  @Test
  void detectsExpiryOfTag() {
    history.advanceTime(Duration.ofDays(1));
    history.addFailedRead(new Selector(Selector.Kind.TAG, 2, "t"), "VERSION_EXPIRED");
    assertViolations(Promise.RETENTION);
  }

  @Test
  void detectsInternalError() {
    history.addFailedRead(Selector.LATEST, "INTERNAL");
    assertViolations(Promise.DOCUMENTED_ERRORS);
  }

  @Test
  void detectsFailedAudit() {
    history.addEvent(new Audit("verify", false, "an object is missing"));
    assertViolations(Promise.CLUSTER_HEALTH);
  }

  @Test
  void detectsUnresolvedKey() {
    history.addFailedCommit("unknown", APPEND, Call.NO_RESPONSE, "pending");
    assertViolations(Promise.COMPLETE_HISTORY);
  }

  @Test
  void detectsMissingFinalRead() {
    history.addCommit("second", 3, APPEND);
    assertViolations(Promise.COMPLETE_HISTORY);
  }

  @Test
  void mergesRecordersWithSkewedClocks() {
    // By the clocks, the other recorder's version 3 is an hour older than version 2.
    HistoryBuilder other = new HistoryBuilder(-3_600_000_000L);
    other.addCommit("other", 3, APPEND);
    other.addRead(
        Selector.LATEST, 3, createResult(ACCOUNTS, ACCOUNT), createResult(EVENTS, EVENT, EVENT));
    History otherHistory = other.buildHistory();

    assertThat(listBrokenPromises(history.buildHistory(), otherHistory)).isEmpty();
    assertThat(listBrokenPromises(otherHistory)).containsExactly(Promise.SNAPSHOT_CONTENTS);
  }

  @Test
  void reportsGapAndFailuresOfEachFault() {
    long startMicros = history.getTimeMicros();
    history.addFailedRead(Selector.LATEST, "UNAVAILABLE");
    history.advanceTime(Duration.ofSeconds(3));
    history.addRead(Selector.LATEST, 2, createResult(EVENTS, EVENT));
    history.addEvent(new Fault("node-kill", "node-0", startMicros, history.getTimeMicros(), null));

    assertThat(HistoryChecker.checkHistories(List.of(history.buildHistory())).impacts())
        .filteredOn(impact -> impact.kind().equals("node-kill"))
        .extracting(FaultImpact::reads)
        .containsExactly(new FaultImpact.Service(2, 1, 1000, 3_002_004));
  }

  @Test
  void readsBackTheWrittenFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.jsonl");
    List<Event> events = history.buildHistory().events();
    try (HistoryWriter writer = new HistoryWriter(file)) {
      events.forEach(writer::writeEvent);
    }
    assertThat(History.readFile(file).events()).isEqualTo(events);
  }

  private void addTimestampRead(String timestamp, long version) {
    history.addRead(new Selector(Selector.Kind.TIMESTAMP, 0, timestamp), version);
  }

  private void addSerializationFailure(long baseVersion) {
    Commit commit =
        new Commit(Commit.Base.INTERACTIVE, baseVersion, APPEND.operations(), List.of(BUCKET_3));
    history.addEvent(
        new SerializationFailure(
            new Submission("transaction", history.getTimeMicros(), commit),
            history.createCall("ATTEMPT_DISCARDED")));
  }

  private void addAbandonedAttempt(Duration pendingTime) {
    history.addEvent(new Abandonment("dead", history.getTimeMicros()));
    history.advanceTime(pendingTime);
    history.addLookup("dead", "pending", 0);
    history.addLookup("dead", "absent", 0);
  }

  private void addRenewedPinAndExpiry(Duration timeAfterRenewal) {
    Selector pin = new Selector(Selector.Kind.PIN, 2, "p");
    history.addEvent(new Hold(history.createCall(), Selector.LATEST, 2, "p"));
    history.advanceTime(RETENTION.dividedBy(2));
    history.addEvent(new Hold(history.createCall(), pin, 2, "p"));
    history.advanceTime(timeAfterRenewal);
    history.addFailedRead(pin, "VERSION_EXPIRED");
  }

  private static Commit createUpsert(long baseVersion, Row row) {
    return new Commit(
        Commit.Base.NUMERIC, baseVersion, List.of(new Insert(ACCOUNTS, List.of(row))), List.of());
  }

  private void assertViolations(Promise... expected) {
    assertThat(listBrokenPromises(history.buildHistory())).containsExactlyInAnyOrder(expected);
  }

  private static List<Promise> listBrokenPromises(History... histories) {
    return HistoryChecker.checkHistories(List.of(histories)).violations().stream()
        .map(Violation::promise)
        .distinct()
        .toList();
  }
}
