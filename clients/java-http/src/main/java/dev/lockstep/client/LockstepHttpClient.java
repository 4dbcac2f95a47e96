package dev.lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Queries and changes a cluster through its nodes alone. Thread-safe. */
public final class LockstepHttpClient implements AutoCloseable {
  private final Transport transport;

  private LockstepHttpClient(Transport transport) {
    this.transport = transport;
  }

  /** Returns a client. It connects on its first request. */
  public static LockstepHttpClient create(HttpConfig config) {
    return new LockstepHttpClient(new Transport(config, MonotonicClock.SYSTEM, new Random()));
  }

  public QueryResult query(Query query) {
    return QueryResult.fromJson(transport.sendRequest(query.toRequest()));
  }

  /**
   * Commits {@code changes} at most once for {@code key}, and returns their version.
   *
   * @throws LockstepException with {@code OUTCOME_UNKNOWN} if the cluster is unreachable or
   *     overloaded; calling again with the same arguments is safe
   */
  @CanIgnoreReturnValue
  public long commitChanges(String key, Changes changes) {
    return transport
        .sendCommit(key, () -> changes.encodeBody(new RowEncoder(this, key, changes.getBranch())))
        .required("version")
        .asLong();
  }

  public KeyStatus findOutcome(String key) {
    return KeyStatus.fromJson(transport.sendRequest(Request.forOutcome(key)));
  }

  /** Returns the latest stream positions of {@code dataset}, by stream. */
  public Map<String, Long> listPositions(String dataset) {
    return transport.listPositions(dataset, null);
  }

  /** Returns the latest definition of a table. The names are not quoted. */
  public TableDescription describeTable(String dataset, String table) {
    return describeTable(dataset, table, /* branch= */ null);
  }

  TableDescription describeTable(String dataset, String table, @Nullable String branch) {
    String path =
        Request.formatTablePath(dataset, table)
            + (branch == null ? "" : "?branch=" + URLEncoder.encode(branch, UTF_8));
    return TableDescription.fromJson(transport.sendRequest(Request.forGet(path)));
  }

  @Override
  public void close() {
    transport.close();
  }
}
