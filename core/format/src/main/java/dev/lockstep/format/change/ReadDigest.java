package dev.lockstep.format.change;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.EntryContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a commit depends on, for tests against a {@link WriteDigest}.
 * Thread-safe.
 */
public final class ReadDigest {
  private record AllowedValues(int columnId, @Nullable KeyHashes hashes) {}

  private static final int MAX_LOOKUP_HASHES = 256;

  private final long tableId;
  private final Filter rows;

  /** Null unless the read covers only the keys that the commit writes. */
  private final @Nullable KeyHashes keyHashes;

  /** For the column of the last lookup. */
  private volatile @Nullable AllowedValues valueHashes;

  private ReadDigest(long tableId, Filter rows, @Nullable KeyHashes keyHashes) {
    this.tableId = tableId;
    this.rows = rows;
    this.keyHashes = keyHashes;
  }

  /** {@code writes} are those of the same commit to the table of {@code read}. */
  public static ReadDigest create(
      TableRead read, List<Change.WriteRows> writes, List<Integer> primaryKey) {
    long tableId = read.target().tableId();
    List<Filter> filters =
        new ArrayList<>(Lists.transform(read.predicates(), RowPredicate::filter));
    if (primaryKey.isEmpty()) {
      // An import conflicts by URI, whatever its rows are.
      return new ReadDigest(
          tableId, read.readsWrittenKeys() ? Filter.all() : Filter.or(filters), null);
    }
    // An upsert also removes the previous row of its key, whose other columns are unknown.
    filters.replaceAll(filter -> filter.restrictTo(primaryKey));
    for (Change.WriteRows write : read.readsWrittenKeys() ? writes : List.<Change.WriteRows>of()) {
      for (EntryContent content : write.contents()) {
        content.findFile().ifPresent(file -> filters.add(file.bounds().toFilter(primaryKey)));
      }
    }
    boolean readsOnlyHashedKeys =
        read.predicates().isEmpty() && writes.stream().allMatch(write -> write.keyHashes() != null);
    KeyHashes keyHashes =
        readsOnlyHashedKeys
            ? KeyHashes.of(
                    writes.stream()
                        .flatMapToInt(write -> requireNonNull(write.keyHashes()).stream()))
                .orElse(null)
            : null;
    return new ReadDigest(tableId, Filter.or(filters), keyHashes);
  }

  public long getTableId() {
    return tableId;
  }

  /** Returns the columns that narrow the read. */
  public Set<Integer> getColumnIds() {
    return rows.getColumnIds();
  }

  /** Returns whether the read covers a finite set of values of {@code columnId}. */
  public boolean hasValueSet(int columnId) {
    return getValueHashes(columnId) != null;
  }

  /** Omits a set so large that a scan of the table's writes is cheaper than its lookup. */
  public ReadHashes getHashes(int columnId) {
    return new ReadHashes(columnId, keepIfSmall(getValueHashes(columnId)), keepIfSmall(keyHashes));
  }

  private static @Nullable KeyHashes keepIfSmall(@Nullable KeyHashes hashes) {
    return hashes == null || hashes.countHashes() > MAX_LOOKUP_HASHES ? null : hashes;
  }

  @Nullable KeyHashes getKeyHashes() {
    return keyHashes;
  }

  @Nullable KeyHashes getValueHashes(int columnId) {
    AllowedValues known = valueHashes;
    if (known == null || known.columnId != columnId) {
      known = new AllowedValues(columnId, ValueHashes.findHashes(rows, columnId).orElse(null));
      valueHashes = known;
    }
    return known.hashes;
  }

  boolean mayMatch(Bounds bounds) {
    return rows.mayMatch(bounds);
  }
}
