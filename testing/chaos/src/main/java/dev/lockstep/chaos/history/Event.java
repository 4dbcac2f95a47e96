package dev.lockstep.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history. The version of a failed call is 0. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  /** An event that has a request and a response. */
  interface Exchange {
    Call call();

    /** Returns the version in the response, or 0 if it has none. */
    long version();
  }

  /** An exchange that resolves a selector. */
  interface Selection extends Exchange {
    Selector selector();
  }

  /** The first event of a recorder. */
  record Start(String recorder, long timeMicros, long retentionMicros) implements Event {}

  /** The last event of a recorder, after it has looked up every key and read every table. */
  record End(long timeMicros) implements Event {}

  /** The content of a key's commit, recorded before it is first sent. */
  record Submission(String key, long timeMicros, Commit commit) implements Event {}

  /**
   * One commit request.
   *
   * @param altered whether the request deliberately differs from the key's submission
   */
  record Send(String key, Call call, boolean altered, long version, boolean replayed)
      implements Event, Exchange {}

  /** A PostgreSQL transaction failed with a conflict, which leaves its key unused. */
  record SerializationFailure(Submission submission, Call call) implements Event {}

  /** {@code GET /v1/commits/{key}}. The state of a failed call is empty. */
  record Lookup(String key, Call call, String state, long version) implements Event, Exchange {}

  /** A writer stopped renewing its open attempt, as if its process had died. */
  record Abandonment(String key, long timeMicros) implements Event {}

  /** The commit request of an attempt that the cluster had already reported as discarded. */
  record LateCommit(String key, Call call, long version) implements Event, Exchange {}

  /** A page of statements. A failed call has no results. */
  record Read(
      Call call, Selector selector, Selector.Form form, long version, List<ScanResult> results)
      implements Event, Selection {}

  /** A tenant's page of {@code tables} was refused as if no policy applied. */
  record Denial(Call call, Selector selector, List<Table> tables) implements Event {}

  /** The creation of the pin or tag {@code name}, or the renewal of a pin. */
  record Hold(Call call, Selector selector, long version, String name)
      implements Event, Selection {}

  /**
   * A fault, from its injection until its target is ready again.
   *
   * @param failure how the cluster's reaction differed from the documented one, or null
   */
  record Fault(
      String kind, String target, long startMicros, long endMicros, @Nullable String failure)
      implements Event {}

  /** An observation by whoever runs the cluster, such as the result of {@code verify}. */
  record Audit(String name, boolean passed, String detail) implements Event {
    public static final String ROW_EXPIRY = "row expiry";
    public static final String STREAM_POSITION = "stream position";
    public static final String CLONE_CONTENTS = "clone contents";
    public static final String BRANCH_CONTENTS = "branch contents";
    public static final String MERGED_HISTORY = "merged history";
    public static final String MECHANISMS = "mechanisms";
  }
}
