package dev.lockstep.server.query;

import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page that this node or another one executes. {@link Page} describes the methods. */
interface PageSource extends AutoCloseable {
  long getVersion();

  NodeRef getRoot();

  Duration getSnapshotTime();

  void writeResults(OutputStream output) throws IOException;

  List<ResultColumn> readColumns() throws IOException;

  @Nullable List<@Nullable Object> readRow() throws IOException;

  @Override
  void close();
}
