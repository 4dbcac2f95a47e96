package dev.lockstep.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a record's headers say of its producer's transaction.
 *
 * @param recordCount the records of the transaction, or 0 if another of them states it
 */
record TransactionMember(String id, int recordCount) {
  static final String ID_HEADER = "lockstep.transaction-id";
  static final String COUNT_HEADER = "lockstep.transaction-records";

  /** Returns null for a record without these headers, and throws if they are invalid. */
  static @Nullable TransactionMember findMember(SinkRecord record) {
    String id = findHeader(record, ID_HEADER);
    String countText = findHeader(record, COUNT_HEADER);
    if (countText == null) {
      return id == null ? null : new TransactionMember(id, 0);
    }
    Integer count = Ints.tryParse(countText);
    if (id == null || count == null || count < 1) {
      throw new DataException(
          "header %s='%s' must be a positive integer as text, beside header %s"
              .formatted(COUNT_HEADER, countText, ID_HEADER));
    }
    return new TransactionMember(id, count);
  }

  private static @Nullable String findHeader(SinkRecord record, String name) {
    Header header = record.headers().lastWithName(name);
    if (header == null || header.value() == null) {
      return null;
    }
    return header.value() instanceof byte[] bytes
        ? new String(bytes, UTF_8)
        : header.value().toString();
  }
}
