package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkElementIndex;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.codec.ValueDecoders;
import dev.lockstep.parquet.metadata.Annotation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.PageReader.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Reads the values of one column chunk as Java objects, page by page. */
final class ColumnChunkDecoder {
  /** What a dictionary entry takes as a Java object, beyond its content. */
  private static final int BOXED_ENTRY_BYTES = 32;

  private final PageReader pages;
  private final ParquetColumn column;
  private IntFunction<Object> dictionary = List.of()::get;
  private int dictionarySize;
  private int remainingPageValueCount;
  private @Nullable HybridDecoder definitionLevels;
  private @Nullable Supplier<Object> values;

  // The state of a leaf of a nested file, whose levels are read one entry ahead.
  private @Nullable HybridDecoder repetitionLevels;
  private long remainingEntryCount;
  private boolean hasPeekedLevels;
  private int repetitionLevel;
  private int definitionLevel;

  ColumnChunkDecoder(ByteSource source, RowGroup rowGroup, ParquetColumn column) {
    this.pages = new PageReader(source, rowGroup, column);
    this.column = column;
    this.remainingEntryCount = column.getChunk(rowGroup).getNum_values();
  }

  /** Returns the heap that a dictionary entry of {@code column} takes beyond its page. */
  static int getEntryOverhead(ParquetColumn column) {
    return ValueDecoders.getByteWidth(column.getElement()) > 0 ? 0 : BOXED_ENTRY_BYTES;
  }

  @Nullable Object readValue() throws IOException {
    advanceEntry();
    return definitionLevels != null && definitionLevels.readInt() == 0 ? null : readPresentValue();
  }

  boolean hasEntry() {
    return remainingEntryCount > 0;
  }

  /**
   * Returns whether {@link #consumeLevels} has consumed all entries of the chunk and its last page.
   */
  boolean isExhausted() {
    return remainingEntryCount == 0 && remainingPageValueCount == 0;
  }

  int peekRepetitionLevel() throws IOException {
    peekLevels();
    return repetitionLevel;
  }

  int peekDefinitionLevel() throws IOException {
    peekLevels();
    return definitionLevel;
  }

  void consumeLevels(int expectedRepetitionLevel, int expectedDefinitionLevel) throws IOException {
    peekLevels();
    checkState(
        repetitionLevel == expectedRepetitionLevel && definitionLevel == expectedDefinitionLevel,
        "its repetition or definition levels are inconsistent");
    hasPeekedLevels = false;
    remainingEntryCount--;
  }

  /** Reads the next entry, which must be present and have {@code expectedRepetitionLevel}. */
  Object readElement(int expectedRepetitionLevel) throws IOException {
    consumeLevels(expectedRepetitionLevel, column.getMaxDefinitionLevel());
    Object value = readPresentValue();
    return column.getAnnotation() == Annotation.Simple.JSON
        ? new NestedValue.Json((String) value)
        : value;
  }

  private Object readPresentValue() {
    return requireNonNull(values, "a page has no values, but not only NULLs").get();
  }

  private void peekLevels() throws IOException {
    if (!hasPeekedLevels) {
      checkState(hasEntry(), "it has fewer rows than its row group");
      advanceEntry();
      repetitionLevel = repetitionLevels == null ? 0 : repetitionLevels.readInt();
      definitionLevel = definitionLevels == null ? 0 : definitionLevels.readInt();
      hasPeekedLevels = true;
    }
  }

  private void advanceEntry() throws IOException {
    while (remainingPageValueCount <= 0) {
      readPage();
    }
    remainingPageValueCount--;
  }

  /** Reads the first page, and returns its entries if it is a dictionary page. */
  List<Object> readDictionary() throws IOException {
    readPage();
    return IntStream.range(0, dictionarySize).mapToObj(dictionary).toList();
  }

  private void readPage() throws IOException {
    Page page = pages.readPage();
    if (page.isDictionary()) {
      dictionary = openDictionary(page);
      dictionarySize = page.valueCount();
    } else {
      remainingPageValueCount = page.valueCount();
      repetitionLevels = page.repetitionLevels();
      definitionLevels = page.definitionLevels();
      values = page.values().hasRemaining() ? openValues(page) : null;
    }
  }

  /** Entries of a fixed width stay in their page, since objects take several times its size. */
  private IntFunction<Object> openDictionary(Page page) {
    Supplier<Object> entries = openValues(page);
    int byteWidth = ValueDecoders.getByteWidth(column.getElement());
    if (byteWidth <= 0) {
      return Stream.generate(entries).limit(page.valueCount()).toList()::get;
    }
    ByteBuffer content = page.values();
    int startOffset = content.position();
    checkState(
        (long) page.valueCount() * byteWidth <= content.remaining(), "the dictionary is truncated");
    return index -> {
      content.position(startOffset + checkElementIndex(index, page.valueCount()) * byteWidth);
      return entries.get();
    };
  }

  private Supplier<Object> openValues(Page page) {
    if (page.hasDictionaryIndexes()) {
      HybridDecoder indexes = new HybridDecoder(page.values(), page.values().get());
      return () -> dictionary.apply(indexes.readInt());
    }
    Supplier<Object> stored =
        ValueDecoders.create(
            page.encoding(), column.getElement(), page.values(), page.valueCount());
    return () -> column.decodeValue(stored.get());
  }
}
