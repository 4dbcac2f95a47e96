package dev.lockstep.query.fragment;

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

  String getOwnName();

  /** Returns the names of the nodes that take queries, whether they respond or not. */
  List<String> listNodes();

  boolean isResponsive(String node);

  /** Returns false while other nodes must not read the statement's version. */
  boolean hasConfirmedVersion();

  /** Starts a call without waiting. Its progress and its end release {@code events}. */
  Call startCall(String node, FragmentRequest request, Semaphore events);
}
