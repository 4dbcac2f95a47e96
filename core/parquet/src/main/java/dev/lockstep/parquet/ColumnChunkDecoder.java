package dev.lockstep.parquet;

import static java.util.Objects.requireNonNull;

import dev.lockstep.parquet.PageReader.Page;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Reads the values of one column chunk as Java objects, page by page. */
final class ColumnChunkDecoder {
  private final PageReader pages;
  private final ParquetColumn column;
  private final List<Object> dictionary = new ArrayList<>();
  private int remainingPageValueCount;
  private @Nullable HybridDecoder definitionLevels;
  private @Nullable Supplier<Object> values;

  ColumnChunkDecoder(ByteSource source, RowGroup rowGroup, ParquetColumn column) {
    this.pages = new PageReader(source, rowGroup, column);
    this.column = column;
  }

  @Nullable Object readValue() throws IOException {
    while (remainingPageValueCount <= 0) {
      readPage();
    }
    remainingPageValueCount--;
    return definitionLevels != null && definitionLevels.readInt() == 0
        ? null
        : requireNonNull(values, "a page has no values, but not only NULLs").get();
  }

  /** Reads the first page, and returns its entries if it is a dictionary page. */
  List<Object> readDictionary() throws IOException {
    readPage();
    return dictionary;
  }

  private void readPage() throws IOException {
    Page page = pages.readPage();
    if (page.isDictionary()) {
      Supplier<Object> entries = openValues(page);
      for (int i = 0; i < page.valueCount(); i++) {
        dictionary.add(entries.get());
      }
    } else {
      remainingPageValueCount = page.valueCount();
      definitionLevels = page.definitionLevels();
      values = page.values().hasRemaining() ? openValues(page) : null;
    }
  }

  private Supplier<Object> openValues(Page page) {
    if (page.hasDictionaryIndexes()) {
      HybridDecoder indexes = new HybridDecoder(page.values(), page.values().get());
      return () -> dictionary.get(indexes.readInt());
    }
    Supplier<Object> stored =
        ValueDecoders.create(
            page.encoding(), column.getElement(), page.values(), page.valueCount());
    return () -> column.decodeValue(stored.get());
  }
}
