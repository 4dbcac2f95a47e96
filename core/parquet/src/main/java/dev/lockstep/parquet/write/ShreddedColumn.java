package dev.lockstep.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.ListReader;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.codec.HybridEncoder;
import dev.lockstep.parquet.metadata.NestedSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The repetition and definition levels, and the scalars, of one of the {@link LeafColumns}. */
final class ShreddedColumn {
  private final ColumnBuffer source;
  private final int listDepth;
  private final int parentListDepth;

  /** The definition level at which the parent is present. */
  private final int parentLevel;

  /** The definition level at which the innermost list has an element, or 0 without lists. */
  private final int elementLevel;

  private final int maxLevel;
  private final boolean isKey;
  private final @Nullable ShreddedColumn parent;

  /** One row for each pair of levels. */
  private final ColumnBuffer scalars;

  /** The index of the first levels of each row, and then their number. */
  private final int[] rowStarts;

  private int[] repetitionLevels;
  private int[] definitionLevels;
  private int levelCount;
  private int parentIndex;

  /** {@code parent} has the same rows as {@code source}. */
  ShreddedColumn(ColumnBuffer source, @Nullable ShreddedColumn parent) {
    Column column = source.getColumn();
    checkArgument(
        column.nullable() || source.getNullCount() == 0, "NULL in NOT NULL column %s", column);
    this.source = source;
    this.parent = parent;
    this.listDepth = column.type().getListDepth();
    this.parentListDepth = column.getParentListDepth();
    this.isKey = column.role() == Column.Role.MAP_KEY;
    this.parentLevel = parent != null ? parent.maxLevel : column.nullable() ? 0 : -1;
    int ownLevel = getListLevel(listDepth) - 1;
    this.elementLevel =
        listDepth > parentListDepth ? ownLevel : parent == null ? 0 : parent.elementLevel;
    this.maxLevel = isKey ? ownLevel : ownLevel + 1;
    this.scalars =
        listDepth == 0 ? source : ColumnBuffer.createGrowing(NestedSchema.getElementColumn(column));
    this.rowStarts = new int[source.getRowCount() + 1];
    this.repetitionLevels = new int[parent == null ? source.getRowCount() : parent.levelCount];
    this.definitionLevels = new int[repetitionLevels.length];
    shredRows();
  }

  /** Returns the definition level at which the value inside {@code depth} lists is not NULL. */
  private int getListLevel(int depth) {
    return parentLevel + 1 + 2 * (depth - parentListDepth);
  }

  private void shredRows() {
    byte[] lists = source.getBytes();
    for (int row = 0, index = 0; row < source.getRowCount(); row++) {
      rowStarts[row] = levelCount;
      int parentEnd = parent == null ? row + 1 : parent.rowStarts[row + 1];
      if (!source.getNullRows().get(row)) {
        if (listDepth == 0) {
          parentIndex++;
          addLevels(0, maxLevel);
        } else {
          int start = source.getOffset(index);
          addList(new ListReader(lists, start, start + source.getLength(index++)), 0, parentEnd);
        }
      }
      while (parentIndex < parentEnd) {
        copyParentLevels();
      }
    }
    rowStarts[source.getRowCount()] = levelCount;
    if (listDepth > 0) {
      scalars.padWithNulls(levelCount);
    }
  }

  /** Adds a list inside {@code depth} others. The levels of the outer lists are the parent's. */
  private void addList(ListReader list, int depth, int parentEnd) {
    if (parentListDepth == 0) {
      parentIndex++;
      addOwnList(list, 0, 0);
      return;
    }
    ShreddedColumn outer = requireNonNull(parent);
    for (; list.hasElement(); list.skipElement()) {
      if (depth + 1 < parentListDepth) {
        if (!list.isNull()) {
          addList(list.openList(), depth + 1, parentEnd);
        }
        continue;
      }
      while (parentIndex < parentEnd && getParentLevel(parentIndex) < outer.elementLevel) {
        copyParentLevels();
      }
      if (parentIndex == parentEnd) {
        return; // As for a query, the parent's lists decide if a damaged file had longer ones here.
      }
      if (getParentLevel(parentIndex) < parentLevel) {
        copyParentLevels();
      } else {
        addElement(list, parentListDepth, outer.repetitionLevels[parentIndex++]);
      }
    }
  }

  private void addOwnList(ListReader list, int depth, int firstRepetitionLevel) {
    if (!list.hasElement()) {
      addLevels(firstRepetitionLevel, getListLevel(depth));
    }
    for (int level = firstRepetitionLevel;
        list.hasElement();
        list.skipElement(), level = depth + 1) {
      addElement(list, depth + 1, level);
    }
  }

  /** Adds the current element of {@code list}, which is inside {@code depth} lists. */
  private void addElement(ListReader list, int depth, int repetitionLevel) {
    if (list.isNull()) {
      checkArgument(!isKey || depth < listDepth, "a map has a NULL key");
      addLevels(repetitionLevel, getListLevel(depth) - 1);
    } else if (depth < listDepth) {
      addOwnList(list.openList(), depth, repetitionLevel);
    } else {
      scalars.padWithNulls(levelCount);
      scalars.reserveValues(1, 1, 0);
      addScalar(list);
      addLevels(repetitionLevel, maxLevel);
    }
  }

  private void addScalar(ListReader list) {
    ColumnType type = scalars.getColumn().type();
    if (type.kind() == TypeKind.FLOAT) {
      scalars.addFloat((float) list.getDouble());
    } else if (!scalars.isBinary()) {
      scalars.addLong(list.getLong());
    } else if (type.kind() == TypeKind.DECIMAL) {
      scalars.addObject(
          list.getValue(TypeKind.DECIMAL) instanceof BigInteger wide
              ? new BigDecimal(wide, type.scale())
              : BigDecimal.valueOf(list.getLong(), type.scale()));
    } else {
      scalars.addBytes(source.getBytes(), list.getContentOffset(), list.getContentLength());
    }
  }

  private int getParentLevel(int index) {
    return parent == null ? 0 : parent.definitionLevels[index];
  }

  /** Adds a NULL, or an empty or NULL ancestor, at the parent's next levels. */
  private void copyParentLevels() {
    addLevels(
        parent == null ? 0 : parent.repetitionLevels[parentIndex], getParentLevel(parentIndex));
    parentIndex++;
  }

  private void addLevels(int repetitionLevel, int definitionLevel) {
    if (levelCount == definitionLevels.length) {
      repetitionLevels = Arrays.copyOf(repetitionLevels, 2 * levelCount);
      definitionLevels = Arrays.copyOf(definitionLevels, 2 * levelCount);
    }
    repetitionLevels[levelCount] = repetitionLevel;
    definitionLevels[levelCount++] = definitionLevel;
  }

  ColumnBuffer getScalars() {
    return scalars;
  }

  /** Returns the index in {@link #getScalars} at which {@code row} starts. */
  int getRowStart(int row) {
    return rowStarts[row];
  }

  /** Writes the levels of a version 1 data page, from index {@code start} on. */
  void writeLevels(int start, int count, ByteSink page) {
    if (listDepth > 0) {
      HybridEncoder.writeLevels(repetitionLevels, start, count, listDepth, page);
    }
    HybridEncoder.writeLevels(definitionLevels, start, count, maxLevel, page);
  }
}
