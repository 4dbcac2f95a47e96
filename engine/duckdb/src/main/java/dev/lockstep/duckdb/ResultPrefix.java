package dev.lockstep.duckdb;

import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The parts of a result that its reader has received. If another execution starts with the same
 * bytes, the reader can continue with it, and gets exactly the result of that execution. Not
 * thread-safe.
 */
final class ResultPrefix {
  private record Part(int byteCount, long checksum) {}

  /** Two polynomials give 64 bits at the speed of the CPU's instructions. */
  private static final class Checksum {
    private final CRC32 first = new CRC32();
    private final CRC32C second = new CRC32C();

    void addBytes(ByteBuffer bytes) {
      first.update(bytes.duplicate());
      second.update(bytes.duplicate());
    }

    long getValue() {
      return first.getValue() << Integer.SIZE | second.getValue();
    }
  }

  private final List<Part> parts = new ArrayList<>();

  /** Records {@code message}, which must not have been read yet, unless it ends the result. */
  Message addPart(Message message) {
    if (message.getType() == MessageType.PART) {
      Checksum checksum = new Checksum();
      checksum.addBytes(message.getBuffer());
      parts.add(new Part(message.getBuffer().remaining(), checksum.getValue()));
    }
    return message;
  }

  /**
   * Reads another execution of the request, whose parts may end at other offsets.
   *
   * @return its first message after this prefix, positioned there; empty if it starts differently
   */
  Optional<Message> skipPrefix(Message firstPart, Supplier<Message> laterParts) {
    Message current = firstPart;
    for (Part part : parts) {
      Checksum checksum = new Checksum();
      for (int remainingBytes = part.byteCount(); remainingBytes > 0; ) {
        ByteBuffer buffer = current.getBuffer();
        int length = Math.min(remainingBytes, buffer.remaining());
        checksum.addBytes(buffer.slice(buffer.position(), length));
        buffer.position(buffer.position() + length);
        remainingBytes -= length;
        if (!buffer.hasRemaining()) {
          if (current.getType() != MessageType.PART) {
            return Optional.empty();
          }
          current = laterParts.get();
        }
      }
      if (checksum.getValue() != part.checksum()) {
        return Optional.empty();
      }
    }
    return Optional.of(current);
  }
}
