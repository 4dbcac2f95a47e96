package dev.lockstep.query.fragment;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that can run fragments of one statement, at its version and with its caller's rights.
 */
public interface FragmentCluster {
  /** A fragment that another node runs. */
  interface Call extends AutoCloseable {
    /** Returns null until the whole result has arrived, and throws if the call has failed. */
    @Nullable FragmentResult pollResult();

    /** Cancels the call, unless it has ended. */
    @Override
    void close();
  }

  /**
   * A key range of a table.
   *
   * @param nodes those that hold its recent rows, possibly none
   */
  record Shard(Filter rows, List<String> nodes) {}

  String getOwnName();

  /** Returns shards that have each row of {@code table} exactly once, or none. */
  List<Shard> listShards(Table table);

  /** Returns the names of the nodes that take queries, whether they respond or not. */
  List<String> listNodes();

  boolean isResponsive(String node);

  /** Returns false while other nodes must not read the statement's version. */
  boolean hasConfirmedVersion();

  /** Starts a call without waiting. Its progress and its end release {@code events}. */
  Call startCall(String node, FragmentRequest request, Semaphore events);
}
