package dev.lockstep.maintenance;

import com.google.common.collect.Multimap;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Divides maintenance among nodes. Two nodes that claim the same duty waste work but do no harm,
 * because the sequencer refuses whichever of them is late.
 */
public interface MaintenanceDuties {
  /** The duties of a node that is alone. */
  MaintenanceDuties ALL =
      new MaintenanceDuties() {
        @Override
        public boolean isCollector() {
          return true;
        }

        @Override
        public boolean ownsDataset(String dataset) {
          return true;
        }
      };

  /** Returns whether this node expires versions, writes checkpoints and deletes garbage. */
  boolean isCollector();

  /** Returns false if this node never compacts, and so need not list the datasets. */
  default boolean mayOwnDatasets() {
    return true;
  }

  /** Returns whether this node compacts tables of {@code dataset}, a normalized name. */
  boolean ownsDataset(String dataset);

  /** Returns a test for the names of the tables of {@code dataset} that this node compacts now. */
  default Predicate<String> createTableFilter(String dataset) {
    boolean isOwned = ownsDataset(dataset);
    return _ -> isOwned;
  }

  /**
   * Returns a test for the tables of {@code dataset} that this node compacts if their compactor
   * makes no progress. Empty if there are none.
   */
  default Optional<Predicate<String>> createSubstituteFilter(String dataset) {
    return Optional.empty();
  }

  /**
   * Returns the other nodes with this duty, best first. Each has an equal instance in every result.
   */
  default List<MergeHelper> listMergeHelpers() {
    return List.of();
  }

  /** Returns whether this node has no other duty, for which compaction must leave cores. */
  default boolean isOnlyDuty() {
    return false;
  }

  /**
   * Offers the {@code outputs} that have {@code contents} to the caches of the nodes that query
   * them.
   */
  default void offerFiles(
      Multimap<TableName, FileLocation> outputs, Map<FileLocation, byte[]> contents) {}

  /**
   * Lets the nodes that query {@code table} fetch stored outputs before these are committed, so
   * that no query waits for them. It may block for a bounded time.
   */
  default void preloadFiles(TableName table, List<DataFile> files) {}

  /**
   * Asks a node that queries {@code table} which column its scans look up. It may block briefly.
   */
  default OptionalInt findLookupColumn(Table table) {
    return OptionalInt.empty();
  }
}
