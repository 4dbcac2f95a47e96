package dev.lockstep.input.parquet;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.ColumnTasks;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.ColumnBuffer;
import dev.lockstep.parquet.ColumnCopier;
import dev.lockstep.parquet.ColumnReader;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.staging.ColumnMatcher;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Decodes the columns of a Parquet file in parallel. */
final class ParquetColumnReader implements ColumnReader {
  private final List<Column> columns;
  private final FileChannel channel;
  private final List<ColumnCopier> copiers = new ArrayList<>();

  ParquetColumnReader(Path file, ParquetFooter footer, TableSchema schema, InputOptions options)
      throws IOException {
    this.columns = new ColumnMatcher(schema).getColumns(footer.getColumnNames());
    this.channel = FileChannel.open(file);
    ValueConverter converter = new ValueConverter(options);
    for (Column column : columns) {
      copiers.add(
          new ColumnCopier(
              channel,
              footer,
              footer.getColumns().get(copiers.size()),
              column,
              value -> converter.convertValue(value, column)));
    }
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public void fillBuffers(List<ColumnBuffer> buffers) {
    ColumnTasks.runAll(
        IntStream.range(0, copiers.size()).parallel(),
        index -> copiers.get(index).fillBuffer(buffers.get(index)));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
