package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.input.arrow.ArrowCursor;
import dev.lockstep.parquet.InvalidInputException;
import java.util.List;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.junit.jupiter.api.Test;

class ArrowWithoutColumnsTest {
  private static ArrowCursor createCursor(int rowCount) {
    return new ArrowCursor(
        new VectorSchemaRoot(List.of(), List.of(), rowCount),
        new DictionaryProvider.MapDictionaryProvider());
  }

  @Test
  void refusesRowsWithoutColumns() {
    assertThatThrownBy(() -> createCursor(2))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("2 rows but no columns");
  }

  @Test
  void acceptsABatchWithoutRowsOrColumns() {
    assertThat(createCursor(0).readRow()).isNull();
  }
}
