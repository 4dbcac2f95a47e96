package dev.lockstep.input.reader;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads rows that each name their columns. */
public abstract class NamedRowReader extends ConvertingReader {
  private @Nullable List<String> names;
  private boolean hasKnownName;

  /** The first names of any row, until {@code hasKnownName} is set. */
  private List<String> unknownNames = List.of();

  protected NamedRowReader(TableSchema schema, InputOptions options) {
    super(schema, options);
  }

  protected abstract @Nullable NamedRow readNamedRow() throws IOException;

  @Override
  protected final @Nullable Object @Nullable [] readNextRow() throws IOException {
    NamedRow row = readNamedRow();
    if (row == null) {
      if (!hasKnownName && !unknownNames.isEmpty()) {
        setColumnNames(unknownNames, /* hasKnownName= */ false);
      }
      return null;
    }
    if (!row.names().equals(names)) {
      names = row.names();
      hasKnownName = hasKnownName || names.stream().anyMatch(getMatcher()::hasColumn);
      unknownNames = unknownNames.isEmpty() ? names : unknownNames;
      // A later row may have the first known name, so only the end of the input refuses it.
      setColumnNames(names, /* hasKnownName= */ true);
    }
    return convertRow(row.values());
  }
}
