package dev.lockstep.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.workspace.BoundTable;
import java.util.Optional;

/**
 * The ids and schemas that table names had when this node last resolved them. An entry may be
 * stale: the sequencer checks the ids, and a commit that it refuses is bound again. Thread-safe.
 */
final class SchemaCache {
  static final int MAX_TABLE_COUNT = 50_000;

  /** {@code version} is the earliest at which this node has seen {@code table}. */
  private record Observation(BoundTable table, long version) {}

  private final Cache<TableName, Observation> observations =
      Caffeine.newBuilder().maximumSize(MAX_TABLE_COUNT).build();

  /**
   * Returns a table seen at or before {@code maxVersion}. If the sequencer then accepts its ids,
   * they were valid at {@code maxVersion} too, because a rename changes the schema id. A table seen
   * later may have replaced the one that a writer read at {@code maxVersion}, which would hide a
   * conflict.
   */
  Optional<BoundTable> findTable(TableName name, long maxVersion) {
    return Optional.ofNullable(observations.getIfPresent(name))
        .filter(observation -> observation.version() <= maxVersion)
        .map(Observation::table);
  }

  void addTable(BoundTable table, long version) {
    observations
        .asMap()
        .merge(
            table.name(),
            new Observation(table, version),
            (cached, offered) -> {
              boolean isUnchanged = cached.table().toTarget().equals(table.toTarget());
              return isUnchanged == (version < cached.version()) ? offered : cached;
            });
  }

  void removeTables(Iterable<TableName> names) {
    observations.invalidateAll(names);
  }
}
