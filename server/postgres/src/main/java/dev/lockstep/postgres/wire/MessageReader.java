package dev.lockstep.postgres.wire;

import com.google.common.primitives.Bytes;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads frontend messages. Every failure is a {@link ConnectionFailure}. Not thread-safe. */
public final class MessageReader {
  /** Applies until the client is authenticated. */
  public static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  private static final int CHUNK_BYTES = 1 << 20;

  private final DataInputStream input;
  private final ClientConnection connection;
  private final MemoryBudget memoryBudget;
  private @Nullable Message nextMessage;

  /** Creates a reader that takes no byte from {@code input} beyond the messages asked for. */
  public MessageReader(InputStream input) {
    this(input, ClientConnection.ALWAYS_OPEN, new MemoryBudget(Long.MAX_VALUE));
  }

  /** Creates the reader of a session. {@code connection} tells whether more input can arrive. */
  public MessageReader(InputStream input, ClientConnection connection, MemoryBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
    this.connection = connection;
    this.input = new DataInputStream(input);
  }

  public ClientConnection getConnection() {
    return connection;
  }

  /** Reads one of the first packets of a connection, which have no type byte. */
  public Message readStartupPacket() {
    return readBody('\0', MAX_STARTUP_MESSAGE_BYTES);
  }

  public Message readAuthenticationMessage() {
    return readBody(readType(), MAX_STARTUP_MESSAGE_BYTES);
  }

  public Message readMessage() {
    Message message = nextMessage == null ? readBody(readType(), MAX_MESSAGE_BYTES) : nextMessage;
    nextMessage = null;
    return message;
  }

  /**
   * Waits for the next message without consuming it. In an extended query this cannot deadlock,
   * because a client must send Flush or Sync before it waits for a response.
   */
  public Message peekMessage() {
    nextMessage = readMessage();
    return nextMessage.duplicate();
  }

  /** A refusal closes the connection, because the rest of the message is unread. */
  private byte[] readLargeBody(int length) throws IOException {
    try (MemoryBudget.Lease memory = memoryBudget.openLease()) {
      List<byte[]> chunks = new ArrayList<>();
      for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
        chunks.add(input.readNBytes(Math.min(CHUNK_BYTES, length - offset)));
        memory.reserveBytes(2L * chunks.getLast().length);
      }
      return Bytes.concat(chunks.toArray(byte[][]::new));
    } catch (LockstepException e) {
      throw new ConnectionFailure(Errors.translate(e));
    }
  }

  private char readType() {
    try {
      return (char) input.readUnsignedByte();
    } catch (IOException e) {
      throw new ConnectionFailure(e);
    }
  }

  private Message readBody(char type, int maxLength) {
    try {
      int length = input.readInt();
      if (length < Integer.BYTES || length > maxLength) {
        throw new ConnectionFailure(
            SqlState.PROTOCOL_VIOLATION.createError(
                "message length=%d is not between 4 and the limit of %d bytes", length, maxLength));
      }
      // readNBytes allocates as bytes arrive, so a false length costs no memory.
      int bodyLength = length - Integer.BYTES;
      byte[] body =
          bodyLength <= CHUNK_BYTES ? input.readNBytes(bodyLength) : readLargeBody(bodyLength);
      if (body.length < bodyLength) {
        throw new EOFException("the connection ended inside a message");
      }
      return new Message(type, body);
    } catch (IOException e) {
      throw new ConnectionFailure(e);
    }
  }
}
