package dev.lockstep.format.table;

import dev.lockstep.format.filter.KeyHashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one user commit did to a table.
 *
 * @param schemaChanged true if the commit created or altered the table
 * @param entries the entries that it added; empty for a restore, which creates the table
 * @param keyHashes covers the keys of every file among {@code entries}; null if unknown
 */
public record TableChange(
    long version, boolean schemaChanged, List<FileEntry> entries, @Nullable KeyHashes keyHashes) {
  public TableChange {
    entries = List.copyOf(entries);
  }
}
