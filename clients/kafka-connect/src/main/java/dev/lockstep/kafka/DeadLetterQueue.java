package dev.lockstep.kafka;

import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;

/** The dead letters that the worker sends for a task, its converters and its transformations. */
interface DeadLetterQueue {
  /** The send of the record at {@code offset} of {@code partition}. */
  record Send(TopicPartition partition, long offset, Future<?> acknowledgement) {}

  /** Returns the sends since the last call, in order. Only the worker's thread calls it. */
  List<Send> drainSends();
}
