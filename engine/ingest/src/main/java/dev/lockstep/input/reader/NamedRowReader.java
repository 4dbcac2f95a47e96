package dev.lockstep.input.reader;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads rows that each name their columns. */
public abstract class NamedRowReader extends ConvertingReader {
  private @Nullable List<String> names;

  protected NamedRowReader(TableSchema schema, InputOptions options) {
    super(schema, options);
  }

  protected abstract @Nullable NamedRow readNamedRow() throws IOException;

  @Override
  protected final @Nullable Object @Nullable [] readNextRow() throws IOException {
    NamedRow row = readNamedRow();
    if (row == null) {
      return null;
    }
    if (!row.names().equals(names)) {
      setColumnNames(row.names());
      names = row.names();
    }
    return convertRow(row.values());
  }
}
