package dev.lockstep.query;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a statement reads and on whose behalf. Statements that share a context read one version.
 *
 * @param defaultDataset resolves unqualified table names
 * @param timeout per statement, including the time that the caller takes to read the result; null
 *     for the engine's default
 * @param localFiles the content of files that are not in the object store yet
 */
public record QueryContext(
    Snapshot snapshot,
    AccessPolicy accessPolicy,
    @Nullable String defaultDataset,
    @Nullable Duration timeout,
    Cancellation cancellation,
    Function<FileLocation, Optional<byte[]>> localFiles) {

  public static QueryContext of(Snapshot snapshot, AccessPolicy accessPolicy) {
    return new QueryContext(
        snapshot, accessPolicy, null, null, new Cancellation(), _ -> Optional.empty());
  }

  public QueryContext withDefaultDataset(@Nullable String dataset) {
    return new QueryContext(snapshot, accessPolicy, dataset, timeout, cancellation, localFiles);
  }

  public QueryContext withTimeout(@Nullable Duration newTimeout) {
    return new QueryContext(
        snapshot, accessPolicy, defaultDataset, newTimeout, cancellation, localFiles);
  }

  public QueryContext withCancellation(Cancellation newCancellation) {
    return new QueryContext(
        snapshot, accessPolicy, defaultDataset, timeout, newCancellation, localFiles);
  }

  public QueryContext withLocalFiles(Function<FileLocation, Optional<byte[]>> files) {
    return new QueryContext(snapshot, accessPolicy, defaultDataset, timeout, cancellation, files);
  }
}
