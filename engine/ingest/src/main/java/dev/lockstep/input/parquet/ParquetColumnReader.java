package dev.lockstep.input.parquet;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.reader.ColumnTasks;
import dev.lockstep.input.reader.ImpliedColumn;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ColumnCopier;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.ColumnBatch;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Decodes the columns of a Parquet file, in parallel if it is large. */
final class ParquetColumnReader implements ColumnReader {
  private final List<Column> columns;
  private final boolean isParallel;
  private final FileChannel channel;
  private final List<Consumer<ColumnBuffer>> copiers = new ArrayList<>();

  ParquetColumnReader(
      InputFile file, ParquetFooter footer, TableSchema schema, InputOptions options)
      throws IOException {
    ParquetMapping mapping = ParquetMapping.create(file, footer, schema);
    this.columns = mapping.columns().values().asList();
    this.isParallel = footer.getRowCount() > ColumnBatch.getMaxRowCount(schema);
    this.channel = FileChannel.open(file.getPath());
    ValueConverter valueConverter = new ValueConverter(schema, options);
    List<ParquetColumn> stored = footer.getColumns();
    for (int index : mapping.columns().keySet()) {
      Column column = columns.get(copiers.size());
      UnaryOperator<Object> converter = value -> valueConverter.convertValue(value, column);
      copiers.add(
          index < stored.size()
              ? new ColumnCopier(
                      channel, footer.getRowGroups(), stored.get(index), column, converter)
                  ::fillBuffer
              : new ImpliedCopier(
                      mapping.impliedColumns().get(index - stored.size()),
                      footer.getRowCount(),
                      converter)
                  ::fillBuffer);
    }
  }

  /** Converts a value only if it differs from that of the previous row. */
  private static final class ImpliedCopier {
    private final ImpliedColumn column;
    private final long rowCount;
    private final UnaryOperator<Object> converter;
    private long rowIndex;

    ImpliedCopier(ImpliedColumn column, long rowCount, UnaryOperator<Object> converter) {
      this.column = column;
      this.rowCount = rowCount;
      this.converter = converter;
    }

    void fillBuffer(ColumnBuffer target) {
      Object previous = null;
      Object converted = null;
      while (rowIndex < rowCount && target.getWritableRowCount() > 0) {
        Object value = column.values().apply(rowIndex++);
        if (!Objects.equals(value, previous)) {
          converted = value == null ? null : converter.apply(value);
          previous = value;
        }
        target.addObject(converted);
      }
    }
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public void fillBuffers(List<ColumnBuffer> buffers) {
    IntStream indexes = IntStream.range(0, copiers.size());
    ColumnTasks.runAll(
        isParallel ? indexes.parallel() : indexes,
        index -> copiers.get(index).accept(buffers.get(index)));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
