package dev.lockstep.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.postgres.wire.MessageWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowPipelineTest {
  @Test
  void sendsALargeRowBeforeItReadsTheNext() {
    byte[] value = new byte[2 << 20];
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    List<Integer> sentRowCounts = new ArrayList<>();

    long rowCount =
        RowPipeline.sendRows(
            () -> {
              sentRowCounts.add(output.size() / value.length);
              return List.of(value);
            },
            4,
            (_, writer) -> writer.startMessage('D').putBytes(value).finishMessage(),
            new MessageWriter(output));

    assertThat(rowCount).isEqualTo(4);
    assertThat(sentRowCounts).containsExactly(0, 1, 2, 3);
  }
}
