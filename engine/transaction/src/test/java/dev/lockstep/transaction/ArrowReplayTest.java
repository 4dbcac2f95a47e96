package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.InputOptions;
import dev.lockstep.staging.RowSource;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The outcomes of formats 1 to 3 have a fingerprint of Arrow rows that is no longer the default.
 */
class ArrowReplayTest extends WarehouseTestBase {
  /** The value is that of release 0.4.0. */
  @Test
  void keepsTheFingerprintOfFormat3() throws IOException {
    RowSource rows = openFile("polars.arrow").findFormat3Source().orElseThrow();

    assertThat(RequestFingerprints.computeForWrites(createOperations(rows)).value())
        .isEqualTo(8598174310309189630L);
  }

  @ParameterizedTest
  @CsvSource({"key, false, false", "key, true, true", "key#1, false, true"})
  void replaysOnlyTheSameRows(String key, boolean comparedWrites, boolean comparesWrites)
      throws IOException {
    warehouse.commit(
        BaseVersion.LATEST, Operation.Sql.of("CREATE TABLE fleet.loaded (id BIGINT, name TEXT)"));
    RowSource rows = openFile("polars.arrow");
    long version =
        commitRows(key, rows.findFormat3Source().orElseThrow(), comparedWrites).version();

    assertThat(commitRows(key, rows, comparesWrites)).isEqualTo(CommitResult.ofReplay(version));
    RowSource otherRows = openFile("range-index.feather");
    assertThatThrownBy(() -> commitRows(key, otherRows, comparesWrites))
        .isInstanceOf(KeyReusedException.class);
    assertThat(readTable("fleet.loaded")).hasSize(3);
  }

  private CommitResult commitRows(String key, RowSource rows, boolean comparesWrites) {
    List<Operation> operations = createOperations(rows);
    CommitRequest request =
        new CommitRequest(
            key, BaseVersion.LATEST, "", operations, List.of(), DatasetRights.ALL, null);
    return warehouse
        .getManager()
        .commit(
            comparesWrites
                ? request.withWritesFingerprint(RequestFingerprints.computeForWrites(operations))
                : request);
  }

  private static List<Operation> createOperations(RowSource rows) {
    return List.of(new Operation.Append(TableName.parse("fleet.loaded"), RowInput.of(rows)));
  }

  private static RowSource openFile(String name) throws IOException {
    byte[] content = Resources.toByteArray(Resources.getResource("files/" + name));
    return InputFiles.open(content, InputFormat.ARROW, name, InputOptions.DEFAULT);
  }
}
