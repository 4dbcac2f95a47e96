package dev.lockstep.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.staging.ClientFiles;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.StoredTail;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * The descriptions of large staged files, which each query of a client's transaction and each retry
 * of its commit would otherwise download again. Thread-safe.
 */
final class ClientFileCache {
  private static final int MAX_COLUMN_COUNT = 50_000;

  /** Bounds hold values, which must not outlast their erasure. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  private record Key(
      TableSchema schema,
      FileLocation location,
      long rowCount,
      int schemaId,
      List<Integer> columnIds) {}

  private final Cache<Key, StagedFile> descriptions =
      Caffeine.newBuilder()
          .maximumWeight(MAX_COLUMN_COUNT)
          .weigher((Key key, StagedFile _) -> 1 + key.schema().columns().size())
          .expireAfterAccess(RETENTION)
          .scheduler(Scheduler.systemScheduler())
          .build();

  /** Returns the result of {@link ClientFiles#describeFile}. */
  StagedFile describeFile(
      ClientFiles clientFiles, TableSchema schema, DataFile file, Supplier<StoredTail> tailReader) {
    if (file.location().tail() == null) {
      return clientFiles.describeFile(schema, file, tailReader);
    }
    Key key = new Key(schema, file.location(), file.rowCount(), file.schemaId(), file.columnIds());
    // A loader would make a retry wait for the cancelled request that it replaces.
    StagedFile described = descriptions.getIfPresent(key);
    if (described == null) {
      described = clientFiles.describeFile(schema, file, tailReader);
      descriptions.put(key, described);
    }
    return described;
  }
}
