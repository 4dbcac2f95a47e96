package dev.lockstep.transaction.history;

import dev.lockstep.format.schema.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one table or view differs between two versions. An updated row counts as one removed and one
 * added row.
 *
 * @param previousName the name in the first version, if the table was renamed
 * @param schemaChanges one line for each added, dropped, renamed or retyped column
 */
public record RelationDiff(
    TableName name,
    Kind kind,
    boolean view,
    @Nullable TableName previousName,
    List<String> schemaChanges,
    long addedRowCount,
    long removedRowCount) {
  /** What happened to the relation as a whole. */
  public enum Kind {
    CREATED,
    DROPPED,
    CHANGED
  }

  public RelationDiff {
    schemaChanges = List.copyOf(schemaChanges);
  }
}
