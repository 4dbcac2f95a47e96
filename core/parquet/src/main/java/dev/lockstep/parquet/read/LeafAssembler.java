package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ListWriter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.codec.HybridEncoder;
import dev.lockstep.parquet.codec.ValueDecoders;
import dev.lockstep.parquet.metadata.Annotation;
import dev.lockstep.parquet.metadata.LeafSource;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.PageReader.Page;
import dev.lockstep.parquet.write.RowGroupLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Turns the pages of a column below Parquet groups into those of its flat leaf column. */
final class LeafAssembler {
  private static final int MAX_PAGE_ROW_COUNT = 4_096;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int END_OF_CHUNK = -1;

  private final PageReader pages;
  private final LeafSource source;
  private final int[] listLevels;
  private final boolean readsValues;
  private final ListWriter list = new ListWriter();
  private byte[][] dictionary = {};

  // The current page, and the index in it of the next levels.
  private int[] repetitionLevels = {};
  private int[] definitionLevels = {};
  private int levelCount;
  private int index;
  private Runnable valueCopier = () -> {};

  /** Whether the current row has a value other than NULL below the lists of its parent. */
  private boolean hasOwnValue;

  /** {@code pages} reads the stored column of {@code source}. */
  LeafAssembler(PageReader pages, LeafSource source) {
    this.pages = pages;
    this.source = source;
    this.listLevels = source.listLevels().stream().mapToInt(Integer::intValue).toArray();
    this.readsValues = source.role() != Column.Role.STRUCT_PRESENCE;
  }

  /** Gives a page of a struct's scalar field the levels of a flat column. */
  static Page flattenLevels(Page page, int valueLevel) {
    if (page.definitionLevels() == null || valueLevel == 1) {
      return page;
    }
    int[] levels = new int[page.valueCount()];
    page.definitionLevels().readInts(levels, levels.length);
    for (int row = 0; row < levels.length; row++) {
      levels[row] = levels[row] == valueLevel ? 1 : 0;
    }
    return new Page(
        /* isDictionary= */ false,
        levels.length,
        encodeBits(levels, levels.length),
        page.encoding(),
        page.values());
  }

  private static HybridDecoder encodeBits(int[] bits, int count) {
    ByteSink run = new ByteSink(Long.BYTES + count / Byte.SIZE);
    HybridEncoder.writeRun(bits, 0, count, 1, run);
    return new HybridDecoder(ByteBuffer.wrap(run.getArray(), 0, run.getSize()), 1);
  }

  void skipRows(long rowCount) throws IOException {
    for (long row = 0; row < rowCount; row++) {
      var _ = readRow();
    }
  }

  /** Returns a PLAIN page of the next rows. */
  Page readPage() throws IOException {
    int[] isPresent = new int[MAX_PAGE_ROW_COUNT];
    ByteSink values = new ByteSink(MAX_PAGE_ROW_COUNT);
    int rowCount = 0;
    do {
      isPresent[rowCount] = readRow() ? 1 : 0;
      if (isPresent[rowCount++] == 1 && listLevels.length > 0) {
        values.writeInt(list.getSize());
        values.write(list.getArray(), 0, list.getSize());
      }
    } while (rowCount < MAX_PAGE_ROW_COUNT
        && values.getSize() < MAX_PAGE_BYTES
        && peekRepetitionLevel() != END_OF_CHUNK);
    for (int row = 0; listLevels.length == 0 && row < rowCount; row += Long.SIZE) {
      values.writeLong(-1);
    }
    return new Page(
        /* isDictionary= */ false,
        rowCount,
        encodeBits(isPresent, rowCount),
        Encoding.PLAIN,
        ByteBuffer.wrap(values.getArray(), 0, values.getSize()).order(ByteOrder.LITTLE_ENDIAN));
  }

  /** Reads a row, a list into {@link #list}, and returns false if it is NULL. */
  private boolean readRow() throws IOException {
    checkState(peekRepetitionLevel() == 0, "its levels do not match its rows");
    list.clear();
    hasOwnValue = false;
    if (!isPresent(0)) {
      index++;
    } else if (listLevels.length == 0) {
      skipStruct();
    } else {
      readElements(0);
    }
    return hasOwnValue;
  }

  /** Returns whether the next levels have a value inside {@code depth} lists. */
  private boolean isPresent(int depth) {
    boolean isPresent =
        definitionLevels[index]
            >= (depth < listLevels.length ? listLevels[depth] : source.valueLevel());
    hasOwnValue |= isPresent && depth >= source.parentListDepth();
    return isPresent;
  }

  /** Reads the elements of a list that is inside {@code depth} others. */
  private void readElements(int depth) throws IOException {
    if (definitionLevels[index] == listLevels[depth]) {
      index++;
      return;
    }
    do {
      if (!isPresent(depth + 1)) {
        list.addNull();
        index++;
      } else if (depth + 1 < listLevels.length) {
        int start = list.startList();
        readElements(depth + 1);
        list.endList(start);
      } else if (readsValues) {
        valueCopier.run();
        index++;
      } else {
        list.addLong(1);
        skipStruct();
      }
      if (list.getSize() > RowGroupLimits.MAX_VALUE_BYTES) {
        throw new InvalidInputException(
            "a list exceeds the limit of %d bytes".formatted(RowGroupLimits.MAX_VALUE_BYTES));
      }
    } while (peekRepetitionLevel() == depth + 1);
  }

  /** The stored column of a struct's presence may be inside further lists. */
  private void skipStruct() throws IOException {
    do {
      index++;
    } while (peekRepetitionLevel() > listLevels.length);
  }

  private int peekRepetitionLevel() throws IOException {
    while (index == levelCount) {
      if (pages.isExhausted()) {
        return END_OF_CHUNK;
      }
      openPage(pages.readPage());
    }
    return repetitionLevels[index];
  }

  private void openPage(Page page) {
    if (page.isDictionary()) {
      if (readsValues) {
        Supplier<Object> entries = openValues(page);
        dictionary = new byte[page.valueCount()][];
        Arrays.setAll(dictionary, _ -> ListWriter.encodeList(List.of(entries.get())));
      }
      return;
    }
    index = 0;
    levelCount = page.valueCount();
    repetitionLevels = readLevels(page.repetitionLevels());
    definitionLevels = readLevels(page.definitionLevels());
    ByteBuffer values = page.values();
    if (!readsValues || !values.hasRemaining()) {
      valueCopier = () -> checkState(false, "a page has no values, but not only NULLs");
    } else if (page.hasDictionaryIndexes()) {
      HybridDecoder indexes = new HybridDecoder(values, values.get());
      valueCopier = () -> list.addEncoded(dictionary[indexes.readInt()]);
    } else if (page.encoding() == Encoding.PLAIN
        && source.stored().getAnnotation() == Annotation.Simple.DOUBLE) {
      valueCopier = () -> list.addDouble(values.getDouble());
    } else {
      Supplier<Object> scalars = openValues(page);
      valueCopier = () -> list.addObject(scalars.get());
    }
  }

  private int[] readLevels(@Nullable HybridDecoder decoder) {
    int[] levels = new int[levelCount];
    if (decoder != null) {
      decoder.readInts(levels, levelCount);
    }
    return levels;
  }

  private Supplier<Object> openValues(Page page) {
    ParquetColumn column = source.stored();
    Supplier<Object> stored =
        ValueDecoders.create(
            page.encoding(), column.getElement(), page.values(), page.valueCount());

    boolean isMicros =
        column.getAnnotation() instanceof Annotation.Timestamp timestamp
            && timestamp.unit() == ChronoUnit.MICROS
            && !column.hasLegacyCalendar();
    return isMicros ? stored : () -> column.decodeValue(stored.get());
  }
}
