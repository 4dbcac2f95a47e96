package dev.lockstep.duckdb;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A queue of the messages of one result, in a file without a name. One thread adds all messages and
 * then reads them; any thread may close it.
 */
final class ResultSpool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResultSpool.class);

  private record Entry(MessageType type, long offset, int byteCount, long checksum) {}

  private final Path path;
  private final AtomicLong freeDiskBytes;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private @Nullable FileChannel file;
  private long fileBytes;
  private @Nullable Message unstoredMessage;
  private boolean isClosed;

  /** All spools of a node share {@code freeDiskBytes}. */
  ResultSpool(Path directory, AtomicLong freeDiskBytes) {
    this.path = directory.resolve("result-" + UUID.randomUUID());
    this.freeDiskBytes = freeDiskBytes;
  }

  /** Returns whether the last message had to stay in memory, so that no other may be added. */
  synchronized boolean isFull() {
    return unstoredMessage != null;
  }

  synchronized void addMessage(Message message) {
    ByteBuffer content = message.getBuffer().duplicate();
    int byteCount = content.remaining();
    if (freeDiskBytes.addAndGet(-byteCount) >= 0 && !isClosed && tryWriteBytes(content)) {
      entries.add(
          new Entry(message.getType(), fileBytes, byteCount, computeChecksum(message.getBuffer())));
      fileBytes += byteCount;
    } else {
      freeDiskBytes.addAndGet(byteCount);
      unstoredMessage = message;
    }
  }

  private boolean tryWriteBytes(ByteBuffer content) {
    try {
      if (file == null) {
        file =
            FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      while (content.hasRemaining()) {
        content.position(content.position() + file.write(sliceTransfer(content)));
      }
      return true;
    } catch (IOException e) {
      LOG.warn("Spooling a result failed, so it is streamed: {}", e.toString());
      return false;
    }
  }

  /** Removes the oldest message, or returns null. */
  synchronized @Nullable Message pollMessage() {
    Entry entry = entries.poll();
    if (entry == null) {
      Message last = unstoredMessage;
      unstoredMessage = null;
      close();
      return last;
    }
    try {
      return readMessage(entry);
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "reading the result from the node's local disk failed; retry the statement",
          e);
    }
  }

  private Message readMessage(Entry entry) throws IOException {
    Message message = new Message(entry.type());
    ByteBuffer fields = message.reserveBytes(entry.byteCount());
    ByteBuffer content = fields.limit(fields.position() + entry.byteCount()).slice();
    while (content.hasRemaining()) {
      int byteCount =
          requireNonNull(file).read(sliceTransfer(content), entry.offset() + content.position());
      if (byteCount < 0) {
        throw new EOFException("the spool file ends within " + entry);
      }
      content.position(content.position() + byteCount);
    }
    if (computeChecksum(fields) != entry.checksum()) {
      throw new IOException("the spool file has another checksum than " + entry);
    }
    return message;
  }

  /** The JDK copies each transfer through a direct buffer of its size, which the thread keeps. */
  private static ByteBuffer sliceTransfer(ByteBuffer content) {
    return content.slice(
        content.position(), Math.min(content.remaining(), MessageChannel.BULK_MESSAGE_BYTES));
  }

  private static long computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.duplicate());
    return checksum.getValue();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    try (var _ = file) {
      freeDiskBytes.addAndGet(fileBytes);
      fileBytes = 0;
    } catch (IOException e) {
      LOG.warn("Closing a spool file failed", e);
    }
  }
}
