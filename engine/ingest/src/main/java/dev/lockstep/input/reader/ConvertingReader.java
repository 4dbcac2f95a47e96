package dev.lockstep.input.reader;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.InputFailures;
import dev.lockstep.input.value.NestedConverter;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part that all readers share: conversion to column types, and positions in errors. */
public abstract class ConvertingReader implements RowReader {
  private final TableSchema schema;
  private final List<Column> columns;
  private final ColumnMatcher matcher;
  private final boolean ignoresUnknownColumns;
  private final List<Closeable> resources = new ArrayList<>();
  private final List<ImpliedColumn> candidates = new ArrayList<>();
  private List<ImpliedColumn> impliedColumns = List.of();

  /** The index in the schema of each stored column, and then of each implied column. */
  private int[] columnIndexes = new int[0];

  private long rowIndex;
  private ValueConverter converter;
  private Map<Integer, NestedConverter> nestedConverters;

  protected ConvertingReader(TableSchema schema, InputOptions options) {
    this.schema = schema;
    this.columns = schema.columns();
    this.matcher = new ColumnMatcher(schema);
    this.ignoresUnknownColumns = options.ignoresUnknownColumns();
    this.converter = new ValueConverter(schema, options);
    this.nestedConverters = NestedConverter.createAll(schema, converter);
  }

  /** Returns the next result of {@link #convertRow}, or null at the end. Opens input lazily. */
  protected abstract @Nullable Object @Nullable [] readNextRow() throws IOException;

  @Override
  public final @Nullable Object @Nullable [] readRow() {
    return runWithPosition(this::readNextRow);
  }

  interface Read<T> {
    @Nullable T readValue() throws IOException;
  }

  final <T> @Nullable T runWithPosition(Read<T> read) {
    try {
      return read.readValue();
    } catch (InvalidInputException e) {
      throw e.withPosition(describePosition());
    } catch (IOException e) {
      throw InputFailures.describeFailure(e).withPosition(describePosition());
    }
  }

  protected final ColumnMatcher getMatcher() {
    return matcher;
  }

  /** Adds columns for {@link #setColumnNames} to use where the input omits them. */
  protected final void addImpliedColumns(List<ImpliedColumn> added) {
    candidates.addAll(added);
  }

  /** Sets the names of the values that {@link #convertRow} gets from now on. */
  protected final void setColumnNames(List<String> names) {
    // Input without any known column would load as rows of NULLs.
    setColumnNames(names, /* hasKnownName= */ names.stream().anyMatch(matcher::hasColumn));
  }

  /** {@code hasKnownName} tells whether the input as a whole names a column of the table. */
  final void setColumnNames(List<String> names, boolean hasKnownName) {
    impliedColumns = ImpliedColumn.selectOmitted(candidates, names, matcher);
    columnIndexes =
        matcher.matchColumns(
            ImpliedColumn.appendNames(names, impliedColumns),
            ignoresUnknownColumns && hasKnownName);
  }

  /** Returns the column of the value at {@code valueIndex}, or null if that value is ignored. */
  protected final @Nullable Column findColumn(int valueIndex) {
    int index = columnIndexes[valueIndex];
    return index == ColumnMatcher.IGNORED ? null : matcher.getColumn(index);
  }

  protected final void setOptions(InputOptions options) {
    converter = new ValueConverter(schema, options);
    nestedConverters = NestedConverter.createAll(schema, converter);
  }

  /** Returns a row of the table, given {@code values} in the order of {@link #setColumnNames}. */
  protected final @Nullable Object[] convertRow(@Nullable Object[] values) {
    @Nullable Object[] row = new Object[columns.size()];
    int storedCount = columnIndexes.length - impliedColumns.size();
    for (int i = 0; i < columnIndexes.length; i++) {
      Object value =
          i < storedCount
              ? values[i]
              : impliedColumns.get(i - storedCount).values().apply(rowIndex);
      int index = columnIndexes[i];
      if (value == null || index == ColumnMatcher.IGNORED) {
        continue;
      }
      if (columns.get(index).isNested()) {
        requireNonNull(nestedConverters.get(index)).convertValue(value, row, index);
      } else {
        row[index] = converter.convertValue(value, columns.get(index));
      }
    }
    rowIndex++;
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
