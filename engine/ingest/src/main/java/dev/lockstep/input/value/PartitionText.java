package dev.lockstep.input.value;

/** The value of a partition directory. Spark writes a timestamp there in its session's zone. */
public record PartitionText(String text) {
  /** Error messages and idempotency fingerprints use this text. */
  @Override
  public String toString() {
    return text;
  }
}
