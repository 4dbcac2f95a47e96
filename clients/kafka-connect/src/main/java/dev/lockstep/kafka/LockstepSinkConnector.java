package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkConnector;

/** Loads topics into tables exactly once. Its tasks need no coordination. */
public final class LockstepSinkConnector extends SinkConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          requireNonNull(LockstepSinkConnector.class.getPackage()).getImplementationVersion(),
          "unknown");

  private Map<String, String> properties = Map.of();
  private int startCount;

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef(SinkConfig.DEFINITION);
  }

  @Override
  public void start(Map<String, String> connectorProperties) {
    properties = new SinkConfig(connectorProperties).originalsStrings();
    startCount++;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return LockstepSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTaskCount) {
    Map<String, String> taskProperties = new HashMap<>(properties);
    // A resume starts this connector again, but calls no idle task before offset.flush.interval.ms.
    // A changed setting restarts the tasks.
    taskProperties.put("lockstep.connector-start-count", Integer.toString(startCount));
    return Collections.nCopies(maxTaskCount, taskProperties);
  }

  /** Connect would otherwise report success for a change that has no effect. */
  @Override
  public boolean alterOffsets(
      Map<String, String> connectorProperties, Map<TopicPartition, Long> offsets) {
    throw new ConnectException(
        "the offsets of this connector are stream positions; change them with 'lockstep position'");
  }

  @Override
  public void stop() {}
}
