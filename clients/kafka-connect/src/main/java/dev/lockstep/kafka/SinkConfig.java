package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.lockstep.client.HttpConfig;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** The validated settings of a connector. */
final class SinkConfig extends AbstractConfig {
  private static final String URL = "lockstep.url";
  private static final String TOKEN = "lockstep.token";
  private static final String TRUSTED_CERTIFICATE = "lockstep.trusted-certificate";
  private static final String DATASET = "lockstep.dataset";
  static final String TABLES = "lockstep.tables";
  private static final String ROUTE_FIELD = "lockstep.route-field";
  static final String ADD_COLUMNS = "lockstep.add-columns";
  static final String CHECK_TOMBSTONES = "lockstep.check-tombstones";
  static final String SPLIT_TRANSACTIONS = "lockstep.split-transactions";
  private static final String COMMIT_INTERVAL_MS = "lockstep.commit-interval-ms";
  private static final String KAFKA_PREFIX = "lockstep.kafka.";
  private static final String CONSUMER_PREFIX = "consumer.override.";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(URL, ConfigDef.Type.LIST, Importance.HIGH, "The URLs of one or more nodes.")
          .define(
              TOKEN,
              ConfigDef.Type.PASSWORD,
              Importance.HIGH,
              "A token that may write the datasets.")
          .define(
              DATASET,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              new ConfigDef.NonEmptyString(),
              Importance.HIGH,
              "The dataset of the stream positions, and of tables without a qualifier.")
          .define(
              KAFKA_PREFIX + ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
              ConfigDef.Type.LIST,
              Importance.HIGH,
              "The worker's brokers, from which the sink reads topic ids and offset ranges.")
          .define(
              TABLES,
              ConfigDef.Type.LIST,
              "",
              Importance.HIGH,
              "Entries of the form route=table, or table. By default a topic's table has its name.")
          .define(
              ROUTE_FIELD,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "The field whose value replaces the topic as the route of a record.")
          .define(
              ADD_COLUMNS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.MEDIUM,
              "Whether an unknown field adds a column. Otherwise its record is invalid.")
          .define(
              CHECK_TOMBSTONES,
              ConfigDef.Type.BOOLEAN,
              true,
              Importance.LOW,
              "Whether a task fails if compaction may have removed an unread tombstone.")
          .define(
              SPLIT_TRANSACTIONS,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether to ignore the headers that keep a producer's transaction in one commit.")
          .define(
              COMMIT_INTERVAL_MS,
              ConfigDef.Type.INT,
              200,
              ConfigDef.Range.atLeast(0),
              Importance.LOW,
              "The time between the starts of a task's commits, unless a batch is full earlier.")
          .define(
              TRUSTED_CERTIFICATE,
              ConfigDef.Type.STRING,
              null,
              Importance.LOW,
              "A PEM file that replaces the JVM's trust store.");

  private final Map<String, List<TableName>> tablesByRoute = new HashMap<>();
  private final HttpConfig httpConfig;
  private final int maxTaskCount;

  SinkConfig(Map<String, String> properties) {
    super(DEFINITION, properties, /* doLog= */ false);
    maxTaskCount = Integer.parseInt(properties.getOrDefault("tasks.max", "1").strip());
    getList(TABLES).forEach(this::addRoute);
    if (getRouteField() != null && tablesByRoute.isEmpty()) {
      throw new ConfigException(
          "%s needs %s, which lists the tables that records may select"
              .formatted(ROUTE_FIELD, TABLES));
    }
    // Connect's default loads the records of aborted transactions, and a plug-in cannot change it.
    if (!Objects.equals(
        getKafkaProperties().get(ConsumerConfig.ISOLATION_LEVEL_CONFIG), "read_committed")) {
      throw new ConfigException(
          "set consumer.override.isolation.level=read_committed, so that aborted records are not loaded");
    }
    String groupProtocol = originalsStrings().getOrDefault(CONSUMER_PREFIX + "group.protocol", "");
    if (groupProtocol.strip().equalsIgnoreCase("consumer")) {
      throw new ConfigException(
          "set consumer.override.group.protocol=classic; with the protocol consumer, Kafka Connect 4.1 fails idle tasks in a rebalance");
    }
    // Connect also skips a record whose conversion it is retrying when the task stops.
    boolean retriesErrors =
        !originalsStrings().getOrDefault("errors.retry.timeout", "0").strip().equals("0");
    if ((toleratesErrors() || retriesErrors) && !hasDeadLetterQueue()) {
      throw new ConfigException(
          "errors.tolerance=all and errors.retry.timeout need errors.deadletterqueue.topic.name, so that skipped records are not lost");
    }
    String certificate = getString(TRUSTED_CERTIFICATE);
    try {
      httpConfig =
          new HttpConfig(
              getList(URL).stream().map(URI::create).toList(),
              getPassword(TOKEN).value(),
              certificate == null ? null : Path.of(certificate),
              REQUEST_TIMEOUT,
              RETRY_TIMEOUT);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(URL, getList(URL), e.getMessage());
    }
  }

  private void addRoute(String entry) {
    List<String> sides = Splitter.on('=').trimResults().splitToList(entry);
    List<String> parts = Splitter.on('.').splitToList(Iterables.getLast(sides));
    if (sides.size() > 2 || parts.size() > 2 || sides.contains("") || parts.contains("")) {
      throw new ConfigException(TABLES, entry, "expected [route=][dataset.]table");
    }
    TableName table =
        new TableName(parts.size() == 2 ? parts.get(0) : getDataset(), Iterables.getLast(parts));
    String route = sides.size() == 2 ? sides.get(0) : Iterables.getLast(parts);
    List<TableName> tables = tablesByRoute.computeIfAbsent(route, absentKey -> new ArrayList<>());
    if (tables.contains(table)) {
      throw new ConfigException(TABLES, entry, "the entry occurs twice");
    }
    tables.add(table);
  }

  /** Returns the tables of {@code route}, or none if it is not configured. */
  List<TableName> listTables(String route) {
    return tablesByRoute.isEmpty()
        ? List.of(new TableName(getDataset(), route))
        : tablesByRoute.getOrDefault(route, List.of());
  }

  /** Returns the tables that records of {@code topic} can reach, or empty if that can be any. */
  Optional<List<TableName>> findReachableTables(String topic) {
    // A transformation can change the topic.
    if (getRouteField() == null && originalsStrings().getOrDefault("transforms", "").isBlank()) {
      return Optional.of(listTables(topic));
    }
    return tablesByRoute.isEmpty()
        ? Optional.empty()
        : Optional.of(tablesByRoute.values().stream().flatMap(List::stream).toList());
  }

  boolean checksTombstones() {
    return getBoolean(CHECK_TOMBSTONES);
  }

  HttpConfig getHttpConfig() {
    return httpConfig;
  }

  String getConnectorName() {
    return requireNonNull(originalsStrings().get("name"), "the connector has no name");
  }

  String getDataset() {
    return getString(DATASET);
  }

  @Nullable String getRouteField() {
    return getString(ROUTE_FIELD);
  }

  boolean splitsTransactions() {
    return getBoolean(SPLIT_TRANSACTIONS);
  }

  int getMaxTaskCount() {
    return maxTaskCount;
  }

  boolean addsColumns() {
    return getBoolean(ADD_COLUMNS);
  }

  Duration getCommitInterval() {
    return Duration.ofMillis(getInt(COMMIT_INTERVAL_MS));
  }

  boolean toleratesErrors() {
    return Ascii.equalsIgnoreCase(
        originalsStrings().getOrDefault("errors.tolerance", "").strip(), "all");
  }

  boolean hasDeadLetterQueue() {
    return !originalsStrings().getOrDefault("errors.deadletterqueue.topic.name", "").isBlank();
  }

  /** Returns the settings of the sink's own Kafka clients. Connect does not reveal the worker's. */
  Map<String, Object> getKafkaProperties() {
    Map<String, Object> properties = new HashMap<>(originalsWithPrefix(CONSUMER_PREFIX));
    properties
        .keySet()
        .removeIf(
            name -> name.startsWith("group.") || name.equals(ConsumerConfig.CLIENT_ID_CONFIG));
    properties.putAll(originalsWithPrefix(KAFKA_PREFIX));
    return properties;
  }
}
