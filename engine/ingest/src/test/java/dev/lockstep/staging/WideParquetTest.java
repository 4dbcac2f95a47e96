package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetDecoder;
import dev.lockstep.parquet.ParquetEncoder;
import dev.lockstep.parquet.ParquetFooter;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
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
}
