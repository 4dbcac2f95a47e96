package dev.lockstep.server.query;

import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A page that this node or another one executes. {@link Page} describes the methods. */
interface PageSource extends AutoCloseable {
  long getVersion();

  NodeRef getRoot();

  Duration getSnapshotTime();

  /** Returns zero if the version and the policies are confirmed. */
  Duration getStaleness();

  /**
   * Returns the dataset that the latest version must have for the result to be valid, if the
   * executing node has left the version check to the entry node. It then names no version.
   */
  Optional<Dataset> findUnconfirmedInput();

  void writeResults(OutputStream output) throws IOException;

  List<ResultColumn> readColumns() throws IOException;

  @Nullable List<@Nullable Object> readRow() throws IOException;

  @Override
  void close();
}
