package dev.lockstep.postgres;

import static dev.lockstep.postgres.RawClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Sends a batch as drivers do that declare no types and describe nothing. */
final class PipelinedExecutions {
  private PipelinedExecutions() {}

  /** Runs {@code sql} {@code count} times with one parameter, and returns the responses. */
  static List<String> runExecutions(RawClient client, String sql, String value, int count)
      throws IOException {
    byte[] text = value.getBytes(UTF_8);
    List<byte[]> messages = new ArrayList<>(List.of(encodeMessage('P', "", sql, (short) 0)));
    for (int index = 0; index < count; index++) {
      messages.add(encodeMessage('B', "", "", (short) 0, (short) 1, text.length, text, (short) 0));
      messages.add(encodeMessage('E', "", 0));
    }
    messages.add(encodeMessage('S'));
    client.send(messages.toArray(byte[][]::new));
    return client.readUntil('Z');
  }
}
