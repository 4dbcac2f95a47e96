package dev.lockstep.kafka;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** An uncommitted step of a partition to {@code nextOffset}. */
record BufferEntry(
    TopicPartition partition,
    long nextOffset,
    Content content,
    @Nullable TransactionMember transaction) {
  /** An exception with its causes and stack traces. */
  private static final int ERROR_BYTES = 8 << 10;

  sealed interface Content {}

  /**
   * The effect of a record.
   *
   * @param addColumnStatements the DDL that must precede {@code writes}
   * @param source kept only if {@link BatchPolicy#claimSource} says so
   */
  record Encoded(
      List<TableWrite> writes, List<String> addColumnStatements, @Nullable SinkRecord source)
      implements Content {}

  /** Offsets without a record to load. */
  record Skipped() implements Content {}

  /** An invalid record on its way to the dead-letter queue. */
  record Reported(Future<?> acknowledgement) implements Content {}

  /** An invalid record or a gap that fails the task, once the records before it are committed. */
  record Fatal(DataException error) implements Content {}

  /** Returns the error that fails the task at this entry, if it is known yet. */
  Optional<DataException> findError() {
    if (content instanceof Reported reported && reported.acknowledgement().isDone()) {
      return FutureResults.awaitFailure(reported.acknowledgement())
          .map(
              cause ->
                  new DataException(
                      "the record at offset=%d of %s is invalid, and the dead-letter queue has refused it: %s"
                          .formatted(nextOffset - 1, partition, cause.getMessage()),
                      cause));
    }
    return content instanceof Fatal fatal ? Optional.of(fatal.error()) : Optional.empty();
  }

  long estimateBytes() {
    if (content instanceof Fatal fatal) {
      return ERROR_BYTES + 2L * String.valueOf(fatal.error().getMessage()).length();
    }
    long byteCount = 0;
    if (content instanceof Encoded encoded) {
      for (TableWrite write : encoded.writes()) {
        byteCount += write.estimateBytes();
      }
    }
    return byteCount;
  }
}
