package dev.lockstep.query.heap;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetDecoder;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A small file or a row group, whose columns are decoded on first use. Not thread-safe. */
final class DecodedSplit {
  private final Split split;
  private final DecodedFiles cache;
  private final Supplier<byte[]> content;
  private final Supplier<ParquetFooter> footer;
  private final Map<Integer, ColumnVector> vectorsById = new HashMap<>();

  DecodedSplit(Split split, DecodedFiles cache, FileLoader loader) {
    this.split = split;
    this.cache = cache;
    this.content = Suppliers.memoize(() -> readContent(split, loader));
    this.footer = Suppliers.memoize(() -> ParquetFooter.read(content.get()));
  }

  private static byte[] readContent(Split split, FileLoader loader) {
    if (split.isWholeFile()) {
      return loader.readWholeFile(split.file());
    }
    loader.load(List.of(split));
    try {
      byte[] content = Files.readAllBytes(loader.getPath(split));
      if (loader.discardCorruptFiles()) {
        throw new IOException("the cached copy of " + split.getKey() + " fails its checksum");
      }
      return content;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Split getSplit() {
    return split;
  }

  int getRowCount() {
    return Math.toIntExact(split.rowCount());
  }

  /** Returns whether {@code column} is decoded. If so, it stays available through this object. */
  boolean isDecoded(Column column) {
    if (!vectorsById.containsKey(column.id())) {
      cache.findVector(split, column).ifPresent(vector -> vectorsById.put(column.id(), vector));
    }
    return vectorsById.containsKey(column.id());
  }

  ColumnVector getVector(Column column) {
    if (!isDecoded(column)) {
      ColumnVector vector = ColumnVector.create(column.type(), decodeValues(column));
      cache.addVector(split, column, vector);
      vectorsById.put(column.id(), vector);
    }
    return requireNonNull(vectorsById.get(column.id()));
  }

  private @Nullable Object[] decodeValues(Column column) {
    @Nullable Object[] values = new Object[getRowCount()];
    if (!split.file().columnIds().contains(column.id())) {
      return values;
    }
    int index = footer.get().getColumnNames().indexOf(column.getPhysicalName());
    ParquetColumn stored = footer.get().getColumns().get(index);
    if (footer.get().getRowCount() != values.length
        || !stored.canCastTo(column.type())
        || stored.hasNanosecondUnit()
        || column.type().kind() == TypeKind.BLOB) {
      throw new UnsupportedScanException();
    }
    ParquetDecoder decoder = new ParquetDecoder(content.get(), footer.get(), List.of(stored));
    try {
      for (int i = 0; i < values.length; i++) {
        values[i] = requireNonNull(decoder.readRow())[0];
        checkYear(values[i]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }

  /** The driver's conversions overflow near the infinite dates and timestamps. */
  private static void checkYear(@Nullable Object value) {
    int year =
        switch (value) {
          case LocalDate date -> date.getYear();
          case LocalDateTime time -> time.getYear();
          case Instant instant -> instant.atOffset(ZoneOffset.UTC).getYear();
          case null, default -> 1;
        };
    if (year < 1 || year > 9999) {
      throw new UnsupportedScanException();
    }
  }
}
