package dev.lockstep.benchmark.flood;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntConsumer;

/**
 * Non-blocking HTTP connections to one node, with one request at a time on each. Only the status
 * and the length of a response are parsed, so that one thread outruns the node. Not thread-safe.
 */
final class ConnectionPool implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 4_000;
  private static final int MAX_HEAD_BYTES = 512;
  private static final int STATUS_OFFSET = "HTTP/1.1 ".length();
  private static final String LENGTH_HEADER = "content-length: ";
  private static final String HEAD_END = "\r\n\r\n";

  private static final class Connection {
    final SocketChannel socket;
    IntConsumer statusConsumer = _ -> {};
    String partialHead = "";
    int status;

    /** The unread bytes of the response, once {@link #status} is known. */
    int remainingBytes;

    Connection(SocketChannel socket) {
      this.socket = socket;
    }
  }

  private final InetSocketAddress address;
  private final Selector selector = Selector.open();
  private final Deque<Connection> idleConnections = new ArrayDeque<>();
  private final ByteBuffer input = ByteBuffer.allocateDirect(1 << 16);
  private int busyCount;

  ConnectionPool(InetSocketAddress address) throws IOException {
    this.address = address;
  }

  int getBusyCount() {
    return busyCount;
  }

  boolean isExhausted() {
    return busyCount == MAX_CONNECTION_COUNT;
  }

  /** {@code statusConsumer} runs in {@link #pollResponses}, after the response's last byte. */
  void sendRequest(byte[] request, IntConsumer statusConsumer) throws IOException {
    Connection connection = idleConnections.isEmpty() ? openConnection() : idleConnections.pop();
    connection.statusConsumer = statusConsumer;
    busyCount++;
    ByteBuffer output = ByteBuffer.wrap(request);
    while (output.hasRemaining()) {
      connection.socket.write(output);
    }
  }

  /** Reads what has arrived, without blocking. */
  void pollResponses() throws IOException {
    selector.selectNow();
    for (SelectionKey key : selector.selectedKeys()) {
      readResponse((Connection) requireNonNull(key.attachment()));
    }
    selector.selectedKeys().clear();
  }

  private Connection openConnection() throws IOException {
    Connection connection = new Connection(SocketChannel.open(address));
    connection.socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    connection.socket.configureBlocking(false);
    connection.socket.register(selector, SelectionKey.OP_READ, connection);
    return connection;
  }

  private void readResponse(Connection connection) throws IOException {
    int byteCount = connection.socket.read(input.clear());
    if (byteCount < 0) {
      throw new EOFException("the node at %s closed a connection".formatted(address));
    }
    connection.remainingBytes -= byteCount;
    if (connection.status == 0) {
      parseHead(connection, byteCount);
    }
    if (connection.status != 0 && connection.remainingBytes == 0) {
      connection.statusConsumer.accept(connection.status);
      connection.status = 0;
      busyCount--;
      idleConnections.push(connection);
    }
  }

  private void parseHead(Connection connection, int byteCount) {
    byte[] bytes = new byte[Math.min(byteCount, MAX_HEAD_BYTES)];
    input.get(0, bytes);
    String head = connection.partialHead + Ascii.toLowerCase(new String(bytes, ISO_8859_1));
    int headLength = head.indexOf(HEAD_END);
    int lengthOffset = head.indexOf(LENGTH_HEADER);
    if (headLength < 0 && head.length() < MAX_HEAD_BYTES) {
      connection.partialHead = head;
      return;
    }
    checkState(
        headLength >= 0 && lengthOffset >= 0,
        "a response has no Content-Length, or exceeds MAX_HEAD_BYTES=%s",
        MAX_HEAD_BYTES);
    int contentLength =
        Integer.parseInt(
            head, lengthOffset + LENGTH_HEADER.length(), head.indexOf('\r', lengthOffset), 10);
    connection.partialHead = "";
    connection.status = Integer.parseInt(head, STATUS_OFFSET, STATUS_OFFSET + 3, 10);
    connection.remainingBytes += headLength + HEAD_END.length() + contentLength;
  }

  @Override
  public void close() throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }
}
