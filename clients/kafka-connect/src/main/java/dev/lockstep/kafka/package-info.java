/** The Kafka Connect sink. See docs/guides/kafka.md and journal/kafka-sink.md. */
@NullMarked
package dev.lockstep.kafka;

import org.jspecify.annotations.NullMarked;
