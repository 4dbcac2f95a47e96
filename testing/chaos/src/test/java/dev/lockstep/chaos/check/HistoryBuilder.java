package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event;
import dev.lockstep.chaos.history.Event.End;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Start;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.History;
import dev.lockstep.chaos.history.ScanResult;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Digest;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation.CreateTable;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Builds the history of a sequential client. Every call takes 1 ms and succeeds unless told. */
final class HistoryBuilder {
  static final Table ACCOUNTS = new Table("d", Table.Kind.ACCOUNTS);
  static final Table EVENTS = new Table("d", Table.Kind.EVENTS);
  static final Duration RETENTION = Duration.ofSeconds(20);

  private final List<Event> events = new ArrayList<>();
  private long timeMicros;

  /** Starts a history whose tables are created at version 1. */
  HistoryBuilder(long startMicros) {
    timeMicros = startMicros;
    addEvent(new Start("r", timeMicros, TimeUnit.MICROSECONDS.convert(RETENTION)));
    addCommit(
        "setup", 1, Commit.forLatest(List.of(new CreateTable(ACCOUNTS), new CreateTable(EVENTS))));
  }

  static ScanResult createResult(Table table, Row... rows) {
    return new ScanResult(
        new Scan(table, Filter.ALL),
        Row.COLUMNS,
        Digest.summarizeRows(Stream.of(rows)),
        null,
        false,
        null);
  }

  /** Returns the result of the view of {@code EVENTS}; {@code policy} is null for an admin. */
  static ScanResult createViewResult(Filter policy, Row... rows) {
    return new ScanResult(
        new Scan(EVENTS, Filter.ALL),
        List.of(),
        Digest.summarizeRows(Stream.of(rows)),
        null,
        true,
        policy);
  }

  void addEvent(Event event) {
    events.add(event);
  }

  void advanceTime(Duration duration) {
    timeMicros += TimeUnit.MICROSECONDS.convert(duration);
  }

  long getTimeMicros() {
    return timeMicros;
  }

  Call createCall() {
    return createCall(null);
  }

  Call createCall(String errorCode) {
    timeMicros += 1002;
    return new Call("node", timeMicros - 1001, timeMicros - 1, errorCode, null);
  }

  void addCommit(String key, long version, Commit commit) {
    addEvent(new Submission(key, timeMicros, commit));
    addEvent(new Send(key, createCall(), false, version, false));
    addLookup(key, "committed", version);
  }

  void addFailedCommit(String key, Commit commit, String errorCode, String finalState) {
    addEvent(new Submission(key, timeMicros, commit));
    addEvent(new Send(key, createCall(errorCode), false, 0, false));
    addLookup(key, finalState, 0);
  }

  void addLookup(String key, String state, long version) {
    addEvent(new Lookup(key, createCall(), state, version));
  }

  void addRead(Selector selector, long version, ScanResult... results) {
    addEvent(new Read(createCall(), selector, Selector.Form.FIELD, version, List.of(results)));
  }

  void addFailedRead(Selector selector, String errorCode) {
    addEvent(new Read(createCall(errorCode), selector, Selector.Form.FIELD, 0, List.of()));
  }

  History buildHistory() {
    addEvent(new End(timeMicros));
    return new History("test", events);
  }
}
