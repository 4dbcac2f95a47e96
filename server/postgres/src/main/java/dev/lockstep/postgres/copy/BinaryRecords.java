package dev.lockstep.postgres.copy;

import com.google.protobuf.ByteString;
import dev.lockstep.parquet.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits COPY data in the binary format into records and fields. Not thread-safe. */
final class BinaryRecords {
  /** The signature, and flags of which none is set. The length of an extension follows. */
  static final ByteString HEADER = ByteString.fromHex("5047434f50590aff0d0a00" + "00000000");

  /** The field count of the trailer, and the length of a NULL. */
  static final int ABSENT = -1;

  private final DataInputStream input;
  private boolean hasReadHeader;

  BinaryRecords(InputStream input) {
    this.input = new DataInputStream(new BufferedInputStream(input));
  }

  /** Returns the {@code fieldCount} fields of the next record, or null at the end. */
  @Nullable List<byte @Nullable []> readRecord(int fieldCount) throws IOException {
    try {
      if (!hasReadHeader) {
        readHeader();
      }
      // Some drivers send no trailer.
      int actualCount = isAtEnd() ? ABSENT : input.readShort();
      if (actualCount == ABSENT && isAtEnd()) {
        return null;
      }
      if (actualCount != fieldCount) {
        throw new InvalidInputException(
            "the row's field count is %d; expected %d".formatted(actualCount, fieldCount));
      }
      return readFields(fieldCount);
    } catch (EOFException _) {
      throw new InvalidInputException("the data ends within a row or the header");
    }
  }

  private void readHeader() throws IOException {
    if (!ByteString.copyFrom(input.readNBytes(HEADER.size())).equals(HEADER)) {
      throw new InvalidInputException(
          "the data does not start with the header of the binary format");
    }
    input.skipNBytes(Integer.toUnsignedLong(input.readInt()));
    hasReadHeader = true;
  }

  private List<byte @Nullable []> readFields(int fieldCount) throws IOException {
    List<byte @Nullable []> fields = new ArrayList<>(fieldCount);
    long recordLength = 0;
    while (fields.size() < fieldCount) {
      int length = input.readInt();
      if (length == ABSENT) {
        fields.add(null);
        continue;
      }
      recordLength += Integer.toUnsignedLong(length);
      if (recordLength > CopyRecords.MAX_RECORD_BYTES) {
        throw new InvalidInputException(
            "the row exceeds MAX_RECORD_BYTES=" + CopyRecords.MAX_RECORD_BYTES);
      }
      CopyRecords.reserveRecord(recordLength);
      byte[] field = new byte[length];
      input.readFully(field);
      fields.add(field);
    }
    return fields;
  }

  private boolean isAtEnd() throws IOException {
    input.mark(1);
    boolean isAtEnd = input.read() < 0;
    input.reset();
    return isAtEnd;
  }
}
