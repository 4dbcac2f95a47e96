package dev.lockstep.chaos.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.client.ClientConfig;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Reads and commits through the Python client, in a child process. Thread-safe. */
final class PythonClient implements AutoCloseable {
  private static final String NODE_NAME = "python-client";

  private final Session session;
  private final Process process;
  private final AtomicLong requestCount = new AtomicLong();
  private final Map<Long, CompletableFuture<JsonNode>> pendingReplies = new ConcurrentHashMap<>();
  private final CompletableFuture<JsonNode> failure = new CompletableFuture<>();

  PythonClient(Session session, String interpreter) throws IOException {
    this.session = session;
    ClientConfig config = session.getConfig().client();
    String program =
        Resources.toString(Resources.getResource(PythonClient.class, "python_client.py"), UTF_8);
    List<String> command = new ArrayList<>(List.of(interpreter, "-c", program));
    config.urls().forEach(url -> command.add(url.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("LOCKSTEP_TOKEN", config.token());
    this.process = builder.start();
    Thread.ofPlatform().daemon().start(this::readReplies);
  }

  Response readPage(Selector selector, List<String> statements) {
    return sendRequest(Requests.encodePage(selector, statements));
  }

  void submitCommit(Commit commit, RandomGenerator random) {
    String key = session.generateName();
    session.recordEvent(new Submission(key, session.getTimeMicros(), commit));
    session.retryUntil(
        random,
        () -> {
          Response response = sendRequest(Requests.encodeCommit(commit).put("key", key));
          session.recordEvent(response.toSend(key, /* altered= */ false));
          return response.call();
        },
        call -> !call.isRetryable());
  }

  @Override
  public void close() {
    process.destroy();
  }

  private Response sendRequest(ObjectNode request) {
    long id = requestCount.incrementAndGet();
    CompletableFuture<JsonNode> pendingReply = new CompletableFuture<>();
    pendingReplies.put(id, pendingReply);
    long startMicros = session.getTimeMicros();
    try {
      BufferedWriter output = process.outputWriter(UTF_8);
      output.write(request.put("id", id) + "\n");
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("the Python client has exited", e);
    }
    JsonNode reply = pendingReply.applyToEither(failure, Function.identity()).join();
    return reply.has("code")
        ? Response.forFailure(
            session.failCall(
                NODE_NAME,
                startMicros,
                reply.required("code").asText(),
                reply.required("message").asText()))
        : new Response(session.endCall(NODE_NAME, startMicros), reply);
  }

  private void readReplies() {
    JsonMapper mapper = new JsonMapper();
    try (BufferedReader input = process.inputReader(UTF_8)) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        JsonNode reply = mapper.readTree(line);
        requireNonNull(pendingReplies.remove(reply.required("id").asLong())).complete(reply);
      }
      throw new EOFException("the Python client has exited");
    } catch (IOException e) {
      failure.completeExceptionally(e);
    }
  }
}
