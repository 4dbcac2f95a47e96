package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.duckdb.protocol.InstanceSettings;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The child process reports an {@code IOException} without DuckDB's "IO Error" prefix. */
class DiskErrorTest {
  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE, /query/temporary/1.parquet: Input/output error",
    "UNAVAILABLE, /query/temporary/1.parquet: Read-only file system",
    "INVALID_SQL, Invalid Input Error: Input/output error",
    "INTERNAL, INTERNAL Error: an assertion failed"
  })
  void classifiesError(ErrorCode expectedCode, String error) {
    InstanceSettings settings = new InstanceSettings(1, Path.of("/query"), 1, 1 << 30);

    assertThat(ErrorTranslator.translateError(error, settings).getCode()).isEqualTo(expectedCode);
  }
}
