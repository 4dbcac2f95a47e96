package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.postgres.wire.MessageWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowPipelineTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 20 << 20, 1 << 30})
  void holdsOnlyTheRowsThatItHasReservedAndSendsAllInOrder(int heapBytes) {
    MemoryBudget budget = new MemoryBudget(heapBytes);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int messageBytes = 1000;
    AtomicInteger readCount = new AtomicInteger();

    long rowCount =
        RowPipeline.sendRows(
            () -> {
              assertThat((long) readCount.get() * messageBytes - output.size())
                  .isLessThan(budget.getUsedBytes() + (128 << 10));
              return List.of(
                  ByteBuffer.allocate(messageBytes - 5)
                      .putInt(readCount.getAndIncrement())
                      .array());
            },
            20_000,
            (row, writer) ->
                writer
                    .startMessage('D')
                    .putBytes((byte[]) requireNonNull(row.getFirst()))
                    .finishMessage(),
            new MessageWriter(output, budget));

    assertThat(rowCount).isEqualTo(20_000);
    assertThat(budget.getUsedBytes()).isZero();
    ByteBuffer messages = ByteBuffer.wrap(output.toByteArray());
    assertThat(messages.limit()).isGreaterThan(19_900 * messageBytes);
    for (int index = 0; index < messages.limit() / messageBytes; index++) {
      assertThat(messages.getInt(index * messageBytes + 5)).isEqualTo(index);
    }
  }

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
            new MessageWriter(output, new MemoryBudget(1 << 30)));

    assertThat(rowCount).isEqualTo(4);
    assertThat(sentRowCounts).containsExactly(0, 1, 2, 3);
  }
}
