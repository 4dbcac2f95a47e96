package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideParquetTest {
  private static final int VALUE_BYTES = 4 << 20;

  @Test
  void refusesColumnsWhosePagesTogetherExceedTheLimit() throws IOException {
    ParquetEncoder encoder =
        new ParquetEncoder(List.of(new Column(1, "text", ColumnType.of(TypeKind.VARCHAR), true)));
    encoder.writeRowGroup(List.<Object[]>of(new Object[] {"a".repeat(VALUE_BYTES)}));
    byte[] content = encoder.finish();
    ParquetFooter footer = ParquetFooter.read(content);
    ParquetColumn column = footer.getColumns().getFirst();
    int columnCount = (int) (Runtime.getRuntime().maxMemory() / 4 / VALUE_BYTES) + 1;

    assertThat(new ParquetDecoder(content, footer, List.of(column, column)).readRow()).hasSize(2);
    assertThatThrownBy(
            () ->
                new ParquetDecoder(content, footer, Collections.nCopies(columnCount, column))
                    .readRow())
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining("write smaller row groups");
  }

  @Test
  void readsColumnsWhoseNumericDictionariesFitUnboxed() throws IOException {
    int entryCount = 20_000;
    ParquetEncoder encoder =
        new ParquetEncoder(List.of(new Column(1, "price", ColumnType.of(TypeKind.DOUBLE), true)));
    encoder.writeRowGroup(
        IntStream.range(0, 10 * entryCount)
            .mapToObj(index -> new Object[] {index % entryCount + 0.5})
            .toList());
    byte[] content = encoder.finish();
    ParquetFooter footer = ParquetFooter.read(content);
    ParquetColumn column = footer.getColumns().getFirst();
    assertThat(column.getChunk(footer.getRowGroups().getFirst()).isSetDictionary_page_offset())
        .isTrue();
    int columnCount = (int) (Runtime.getRuntime().maxMemory() / 4 / (40L * entryCount)) + 1;

    ParquetDecoder decoder =
        new ParquetDecoder(content, footer, Collections.nCopies(columnCount, column));

    assertThat(decoder.readRow()).hasSize(columnCount).containsOnly(0.5);
    assertThat(decoder.readRow()).hasSize(columnCount).containsOnly(1.5);
  }
}
