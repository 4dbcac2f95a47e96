package dev.lockstep.input.reader;

import com.google.common.io.Closer;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.InputFailures;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part that all readers share: conversion to column types, and positions in errors. */
public abstract class ConvertingReader implements RowReader {
  private final List<Column> columns;
  private final ColumnMatcher matcher;
  private final List<Closeable> resources = new ArrayList<>();
  private ValueConverter converter;

  protected ConvertingReader(TableSchema schema, InputOptions options) {
    this.columns = schema.columns();
    this.matcher = new ColumnMatcher(schema);
    this.converter = new ValueConverter(options);
  }

  /** Returns the next result of {@link #convertRow}, or null at the end. Opens input lazily. */
  protected abstract @Nullable Object @Nullable [] readNextRow() throws IOException;

  @Override
  public final @Nullable Object @Nullable [] readRow() {
    try {
      return readNextRow();
    } catch (InvalidInputException e) {
      throw e.withPosition(describePosition());
    } catch (IOException e) {
      throw InputFailures.describeFailure(e).withPosition(describePosition());
    }
  }

  protected final ColumnMatcher getMatcher() {
    return matcher;
  }

  protected final Column getColumn(int index) {
    return columns.get(index);
  }

  protected final void setOptions(InputOptions options) {
    converter = new ValueConverter(options);
  }

  /** Returns a row that holds each of {@code values} at its element of {@code columnIndexes}. */
  protected final @Nullable Object[] convertRow(int[] columnIndexes, @Nullable Object[] values) {
    @Nullable Object[] row = new Object[columns.size()];
    for (int i = 0; i < columnIndexes.length; i++) {
      Object value = values[i];
      if (value != null) {
        row[columnIndexes[i]] = converter.convertValue(value, columns.get(columnIndexes[i]));
      }
    }
    return row;
  }

  /** Returns {@code resource}, which will be closed with this reader, before earlier resources. */
  protected final <T extends Closeable> T register(T resource) {
    resources.add(resource);
    return resource;
  }

  @Override
  public final void close() {
    Closer closer = Closer.create();
    resources.forEach(closer::register);
    resources.clear();
    try {
      closer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
