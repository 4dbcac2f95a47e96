/** The Kafka Connect sink. See docs/kafka.md and journal/kafka-sink.md. */
@NullMarked
package dev.lockstep.kafka;

import org.jspecify.annotations.NullMarked;
