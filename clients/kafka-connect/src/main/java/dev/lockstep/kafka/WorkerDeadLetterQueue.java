package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.runtime.errors.DeadLetterQueueReporter;
import org.apache.kafka.connect.runtime.errors.ErrorReporter;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * Wraps the worker's dead-letter reporter, to get the result of each send. Connect's API drops that
 * result for a converter's record, and for any send that fails at once, so this class reads two
 * private fields. See journal/bugs/kafka-converter-dead-letter-is-lost.md.
 */
final class WorkerDeadLetterQueue
    implements DeadLetterQueue, ErrorReporter<ConsumerRecord<byte[], byte[]>> {
  private final DeadLetterQueueReporter reporter;
  private final List<Send> sends = new ArrayList<>();

  private WorkerDeadLetterQueue(DeadLetterQueueReporter reporter) {
    this.reporter = reporter;
  }

  /** Must run before the task's first poll. */
  static DeadLetterQueue wrapReporter(SinkTaskContext context) throws ReflectiveOperationException {
    Object operator = readField(context.errantRecordReporter(), "retryWithToleranceOperator");
    @SuppressWarnings("unchecked") // The list takes any ErrorReporter of consumer records.
    List<Object> reporters = (List<Object>) readField(operator, "reporters");
    for (int index = 0; index < reporters.size(); index++) {
      if (reporters.get(index) instanceof DeadLetterQueueReporter reporter) {
        WorkerDeadLetterQueue queue = new WorkerDeadLetterQueue(reporter);
        reporters.set(index, queue);
        return queue;
      }
    }
    throw new ConnectException("the task has no dead-letter reporter");
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return requireNonNull(field.get(owner));
  }

  @Override
  @SuppressWarnings("NullAway") // Connect's own reporters return such a future.
  public Future<RecordMetadata> report(ProcessingContext<ConsumerRecord<byte[], byte[]>> context) {
    ConsumerRecord<byte[], byte[]> record = context.original();
    sends.add(
        new Send(
            new TopicPartition(record.topic(), record.partition()),
            record.offset(),
            reporter.report(context)));
    // The worker would await a pending send, and fail before the records ahead of it are committed.
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public List<Send> drainSends() {
    List<Send> drained = List.copyOf(sends);
    sends.clear();
    return drained;
  }

  @Override
  public void close() {
    reporter.close();
  }
}
