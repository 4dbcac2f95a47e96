package dev.lockstep.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import dev.lockstep.common.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.serialization.StringSerializer;

/** A broker and Connect workers, as the processes of the example. */
final class KafkaProcesses {
  static final Path EXAMPLE_DIRECTORY = Path.of("../../examples/kafka").toAbsolutePath();

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int FIRST_WORKER_PORT_OFFSET = 2;

  private final Path directory;
  private final int basePort = LoopbackPorts.findBasePort(List.of(0, 1, 2, 3, 4, 5), new Random());
  private final Map<String, Process> processes = new HashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private Admin admin;

  KafkaProcesses(Path directory) {
    this.directory = directory;
  }

  void startBroker() throws Exception {
    startProcess("install", "install");
    assertThat(processes.get("install").waitFor()).as(() -> readLog("install")).isZero();
    startProcess("broker", "broker", basePort);
  }

  /** Starts a broker that is no controller. {@code brokerId} is 2 or 3. */
  void startExtraBroker(int brokerId) throws Exception {
    startProcess("broker" + brokerId, "broker", basePort, basePort + 2 + brokerId, brokerId);
  }

  void stopExtraBroker(int brokerId) throws InterruptedException {
    Process broker = processes.get("broker" + brokerId);
    broker.destroy();
    broker.waitFor();
  }

  void awaitBrokers(Integer... brokerIds) throws Exception {
    TestCluster.waitUntil(
        "the brokers are " + List.of(brokerIds),
        () ->
            getAdmin().describeCluster().nodes().get().stream()
                .map(Node::id)
                .sorted()
                .toList()
                .equals(List.of(brokerIds)));
  }

  void startWorker(int index) throws IOException {
    startProcess("worker" + index, "worker", basePort, getRestPort(index));
  }

  Process getWorker(int index) {
    return processes.get("worker" + index);
  }

  void signalWorker(int index, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -" + signal + " " + getWorker(index).pid())
                .start()
                .waitFor())
        .isZero();
  }

  private int getRestPort(int workerIndex) {
    return basePort + FIRST_WORKER_PORT_OFFSET + workerIndex;
  }

  private void startProcess(String name, String role, int... arguments) throws IOException {
    List<String> command =
        Lists.newArrayList(
            EXAMPLE_DIRECTORY.resolve("run-kafka").toString(), role, directory.toString());
    IntStream.of(arguments).forEach(argument -> command.add(Integer.toString(argument)));
    processes.put(
        name,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()))
            .start());
  }

  private String readLog(String name) {
    try {
      return Files.readString(directory.resolve(name + ".log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Map<String, Object> createClientConfig(Map<String, Object> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", "127.0.0.1:" + basePort);
    config.put("enable.metrics.push", false);
    return config;
  }

  Admin getAdmin() throws Exception {
    if (admin == null) {
      TestCluster.waitUntil(
          "the broker starts", () -> readLog("broker").contains("Kafka Server started"));
      admin = Admin.create(createClientConfig(Map.of()));
    }
    return admin;
  }

  void createTopic(String name, int partitionCount) throws Exception {
    getAdmin().createTopics(List.of(new NewTopic(name, partitionCount, (short) 1))).all().get();
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    return new KafkaProducer<>(
        createClientConfig(settings), new StringSerializer(), new StringSerializer());
  }

  void createConnector(Map<String, String> config) throws Exception {
    config.put("lockstep.kafka.bootstrap.servers", "127.0.0.1:" + basePort);
    TestCluster.waitUntil(
        "the worker starts",
        () -> sendRequest(0, "GET", "/health", "").path("status").asText().equals("healthy"));
    TestCluster.waitUntil(
        "the connector exists",
        () -> {
          JsonNode response =
              sendRequest(
                  0,
                  "PUT",
                  "/connectors/" + config.get("name") + "/config",
                  MAPPER.writeValueAsString(config));
          assertThat(response.path("error_code").asInt()).as(response.toString()).isNotEqualTo(400);
          return response.has("name");
        });
  }

  /** Returns the states of a connector's tasks, or none if the worker does not answer. */
  List<JsonNode> listTasks(int workerIndex, String connector) throws InterruptedException {
    return sendRequest(workerIndex, "GET", "/connectors/" + connector + "/status", "")
        .path("tasks")
        .valueStream()
        .toList();
  }

  boolean isRunningOn(JsonNode task, int workerIndex) {
    return task.path("state").asText().equals("RUNNING")
        && task.path("worker_id").asText().endsWith(":" + getRestPort(workerIndex));
  }

  /** Returns a missing node if the worker does not answer with JSON. */
  JsonNode sendRequest(int workerIndex, String method, String path, String body)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getRestPort(workerIndex) + path))
            .header("Content-Type", "application/json")
            .timeout(Duration.ofSeconds(30))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try {
      return MAPPER.readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    } catch (IOException _) {
      return MAPPER.missingNode();
    }
  }

  void stopAll() throws InterruptedException {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
    http.shutdownNow();
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }
}
