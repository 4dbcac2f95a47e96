package dev.lockstep.input.csv;

import com.google.common.hash.Hasher;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;

/** A CSV file with a header. */
public record CsvRows(InputFile file, InputOptions options) implements RowSource {
  @Override
  public RowReader openReader(TableSchema schema) {
    return new CsvReader(file, schema, options);
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    file.updateFingerprint(hasher, options);
  }
}
