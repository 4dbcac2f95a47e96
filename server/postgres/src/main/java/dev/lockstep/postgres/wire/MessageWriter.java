package dev.lockstep.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.lockstep.common.MemoryBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Buffers backend messages. A message that is started but not finished is never sent, so an error
 * can follow a failure in the middle of a row. Not thread-safe.
 */
public final class MessageWriter {
  public static final char BIND_COMPLETE = '2';
  public static final char CLOSE_COMPLETE = '3';
  public static final char EMPTY_QUERY_RESPONSE = 'I';
  public static final char NO_DATA = 'n';
  public static final char PARSE_COMPLETE = '1';
  public static final char PORTAL_SUSPENDED = 's';

  private static final int FLUSH_THRESHOLD_BYTES = 64 << 10;
  private static final int INITIAL_BUFFER_BYTES = 8 << 10;
  private static final MemoryBudget EMPTY_BUDGET = new MemoryBudget(0);

  private final OutputStream output;
  private final MemoryBudget budget;
  private Consumer<Runnable> writeGuard = Runnable::run;
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);
  private int finishedBytes;

  /** Creates a writer for which no encoded rows can queue. */
  public MessageWriter(OutputStream output) {
    this(output, EMPTY_BUDGET);
  }

  public MessageWriter(OutputStream output, MemoryBudget budget) {
    this.output = output;
    this.budget = budget;
  }

  /** Opens a lease for the rows that wait for this writer. */
  public MemoryBudget.Lease openBufferLease() {
    return budget.openBufferLease();
  }

  /** Makes {@code guard} run each later write to the socket, so that it can bound its time. */
  public void setWriteGuard(Consumer<Runnable> guard) {
    writeGuard = guard;
  }

  public MessageWriter startMessage(char type) {
    buffer.position(finishedBytes);
    return putByte(type).putInt(0);
  }

  public MessageWriter putByte(int value) {
    reserveBytes(Byte.BYTES).put((byte) value);
    return this;
  }

  public MessageWriter putShort(int value) {
    reserveBytes(Short.BYTES).putShort((short) value);
    return this;
  }

  public MessageWriter putInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  public MessageWriter putBytes(byte[] bytes) {
    reserveBytes(bytes.length).put(bytes);
    return this;
  }

  /** Writes a NUL-terminated string. A NUL inside it would end the field, so it is escaped. */
  public MessageWriter putString(String text) {
    return putBytes(text.replace("\0", "\\0").getBytes(UTF_8)).putByte(0);
  }

  public void finishMessage() {
    buffer.putInt(finishedBytes + 1, buffer.position() - finishedBytes - 1);
    markFinished();
  }

  /** Sends complete messages that another writer has produced, without a copy. */
  public void sendEncodedMessages(byte[] messages) {
    flush();
    writeGuard.accept(() -> writeBytes(messages, messages.length));
  }

  private void markFinished() {
    finishedBytes = buffer.position();
    if (finishedBytes >= FLUSH_THRESHOLD_BYTES) {
      flush();
    }
  }

  public void sendEmptyMessage(char type) {
    startMessage(type).finishMessage();
  }

  /** Sends CopyInResponse or CopyOutResponse, whose columns all have one format. */
  public void sendCopyResponse(char type, boolean isBinary, int columnCount) {
    int format = isBinary ? 1 : 0;
    startMessage(type).putByte(format).putShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      putShort(format);
    }
    finishMessage();
  }

  public void sendCommandComplete(String tag) {
    startMessage('C').putString(tag).finishMessage();
  }

  public void sendParameterStatus(String name, String value) {
    startMessage('S').putString(name).putString(value).finishMessage();
  }

  public void sendError(PostgresException error) {
    sendReport('E', "ERROR", error);
  }

  public void sendFatalError(PostgresException error) {
    sendReport('E', "FATAL", error);
    flush();
  }

  public void sendWarning(SqlState state, String message) {
    sendReport('N', "WARNING", new PostgresException(state, message));
  }

  public void sendNotice(String message) {
    sendReport('N', "NOTICE", new PostgresException(SqlState.SUCCESSFUL_COMPLETION, message));
  }

  private void sendReport(char type, String severity, PostgresException report) {
    startMessage(type).putByte('S').putString(severity).putByte('V').putString(severity);
    putByte('C').putString(report.getState().getCode()).putByte('M').putString(report.getMessage());
    if (report.getRoutine() != null) {
      putByte('R').putString(report.getRoutine());
    }
    putByte(0).finishMessage();
  }

  /** Sends the finished messages, or throws {@link ConnectionFailure}. */
  public void flush() {
    writeGuard.accept(() -> writeBytes(buffer.array(), finishedBytes));
    finishedBytes = 0;
    // One large row must not stay allocated for the life of the connection.
    buffer =
        buffer.capacity() > 3 * FLUSH_THRESHOLD_BYTES
            ? ByteBuffer.allocate(INITIAL_BUFFER_BYTES)
            : buffer.clear();
  }

  private void writeBytes(byte[] bytes, int length) {
    try {
      output.write(bytes, 0, length);
      output.flush();
    } catch (IOException e) {
      throw new ConnectionFailure(e);
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Ints.saturatedCast(2L * buffer.capacity() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
