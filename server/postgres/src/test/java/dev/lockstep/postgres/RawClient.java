package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Sends single protocol messages, including those that no driver would send. */
final class RawClient implements AutoCloseable {
  static final int PROTOCOL_3_0 = 3 << 16;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  /** A backend message. Its string form is its type, with its tag or SQLSTATE if it has one. */
  record Response(char type, ByteBuffer body) {
    @Override
    public String toString() {
      String text = UTF_8.decode(body.duplicate()).toString();
      int stateIndex = text.indexOf("\0C") + 2;
      return switch (type) {
        case 'C', 'Z' -> type + ":" + text.replace("\0", "");
        case 'E' -> "E:" + text.substring(stateIndex, stateIndex + 5);
        default -> String.valueOf(type);
      };
    }
  }

  private final Socket socket;
  private final DataInputStream input;
  private byte[] cancelKey = {};

  RawClient(TestNodes.Endpoint endpoint) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.server().getPort());
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Encodes strings with a terminator, and bytes and numbers by their Java type. */
  static byte[] encodeFields(Object... fields) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    for (Object field : fields) {
      switch (field) {
        case String text -> output.write((text + "\0").getBytes(UTF_8));
        case byte[] bytes -> output.write(bytes);
        case Character character -> output.writeByte(character);
        case Short number -> output.writeShort(number);
        default -> output.writeInt((Integer) field);
      }
    }
    return output.toByteArray();
  }

  static byte[] encodeMessage(char type, Object... fields) {
    return encodeFields(type, encodePacket(fields));
  }

  static byte[] encodePacket(Object... fields) {
    byte[] body = encodeFields(fields);
    return encodeFields(body.length + Integer.BYTES, body);
  }

  RawClient logIn(String dataset) throws IOException, ScramException {
    return logIn(dataset, TestNodes.ADMIN_TOKEN);
  }

  RawClient logIn(String dataset, String token) throws IOException, ScramException {
    send(encodePacket(PROTOCOL_3_0, "user", "lockstep", "search_path", dataset, ""));
    readResponse();
    ScramClient scram =
        ScramClient.builder()
            .advertisedMechanisms(List.of("SCRAM-SHA-256"))
            .username("*")
            .password(token.toCharArray())
            .build();
    byte[] first = scram.clientFirstMessage().toString().getBytes(UTF_8);
    send(encodeMessage('p', "SCRAM-SHA-256", first.length, first));
    scram.serverFirstMessage(
        UTF_8.decode(readResponse().body().position(Integer.BYTES)).toString());
    send(encodeMessage('p', scram.clientFinalMessage().toString().getBytes(UTF_8)));
    assertThat(readUntil('Z')).contains("K");
    return this;
  }

  void send(byte[]... messages) throws IOException {
    socket.getOutputStream().write(encodeFields((Object[]) messages));
  }

  /** Sends a CancelRequest for the session of {@code target}, and waits until it is handled. */
  void cancelSession(RawClient target) throws IOException {
    send(encodePacket(CANCEL_REQUEST, target.cancelKey));
    readUntilClosed();
  }

  /** Closes the connection with a TCP reset. */
  void resetConnection() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }

  void finishSending() throws IOException {
    socket.shutdownOutput();
  }

  /** Returns the responses up to one of {@code lastType}, or up to the end of the connection. */
  List<String> readUntil(char lastType) throws IOException {
    List<String> responses = new ArrayList<>();
    for (Response response = readResponse(); response != null; response = readResponse()) {
      responses.add(response.toString());
      if (response.type() == lastType) {
        break;
      }
    }
    return responses;
  }

  List<String> readUntilClosed() throws IOException {
    return readUntil('\0');
  }

  private Response readResponse() throws IOException {
    int type = input.read();
    if (type < 0) {
      return null;
    }
    byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
    if (type == 'K') {
      cancelKey = body;
    }
    return new Response((char) type, ByteBuffer.wrap(body));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
