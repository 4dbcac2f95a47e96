package dev.lockstep.server.query;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of a running {@link QueryRequest}. Not thread-safe.
 *
 * <p>Read JSON and Arrow with {@link #writeResults}, and rows with {@link #readColumns} and then
 * {@link #readRow}.
 */
public final class Page implements AutoCloseable {
  private final PageSource source;
  private final RunningStatement statement;
  private final Supplier<List<URI>> preferredUrls;
  private boolean isExhausted;
  private boolean isClosed;

  Page(PageSource source, RunningStatement statement, Supplier<List<URI>> preferredUrls) {
    this.source = source;
    this.statement = statement;
    this.preferredUrls = preferredUrls;
  }

  public long getVersion() {
    return source.getVersion();
  }

  /** Returns the version that a page of rows reads. Before it is used, it needs a lease. */
  public ReadSource.Leased getReadSource() {
    return new ReadSource.Leased(getVersion(), source.getRoot(), getNodeName());
  }

  /** Returns the name of the executing node. */
  public String getNodeName() {
    return statement.getNodeName();
  }

  /** Returns the time to find and open the version. */
  public Duration getSnapshotTime() {
    return source.getSnapshotTime();
  }

  /** Returns how long ago the version or the policies were last confirmed, if that has failed. */
  public OptionalLong findStalenessMillis() {
    return SnapshotSource.toStalenessMillis(source.getStaleness());
  }

  /** Returns the time so far on this node, forwarding included. */
  public Duration getElapsedTime() {
    return statement.getElapsedTime();
  }

  /** Returns the nodes that answer such a page without forwarding it. */
  public List<URI> getPreferredUrls() {
    return preferredUrls.get();
  }

  /** Writes the encoded results, and leaves {@code output} open. */
  public void writeResults(OutputStream output) throws IOException {
    try {
      source.writeResults(output);
    } catch (IOException | RuntimeException e) {
      statement.recordFailure(e);
      throw e;
    }
  }

  /** Starts the only statement, and returns its columns. */
  public List<ResultColumn> readColumns() {
    try {
      return source.readColumns();
    } catch (IOException | RuntimeException e) {
      throw closeAfterFailure(e);
    }
  }

  /** Returns the next row, as {@code QueryResult} does. After the last one it closes the page. */
  public @Nullable List<@Nullable Object> readRow() {
    if (isExhausted) {
      return null;
    }
    checkState(!isClosed, "the page is closed");
    try {
      List<@Nullable Object> row = source.readRow();
      if (row == null) {
        isExhausted = true;
        close();
      }
      return row;
    } catch (IOException | RuntimeException e) {
      throw closeAfterFailure(e);
    }
  }

  private RuntimeException closeAfterFailure(Exception failure) {
    statement.recordFailure(failure);
    close();
    return failure instanceof IOException error
        ? new UncheckedIOException(error)
        : (RuntimeException) failure;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      try (statement) {
        source.close();
      }
    }
  }
}
