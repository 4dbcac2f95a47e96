package dev.lockstep.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class NodePriorityTest {
  /** Among the fields of proc_pid_stat(5) that follow the name. */
  private static final int NICENESS_INDEX = 16;

  @Test
  @Timeout(120)
  void runsOnlyTheSequencersThreadsAtTheHighestPriority(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-Xmx512m")));
    try {
      long processId =
          cluster.readClusterFile().processes().stream()
              .filter(process -> process.name().equals("node-0"))
              .mapToLong(process -> process.pid())
              .findFirst()
              .orElseThrow();
      List<String> names = listHighestPriorityThreads(processId);
      // A carrier that a critical thread has created keeps its priority until the next sweep.
      while (names.size() < 5 || names.stream().distinct().count() > 1) {
        Thread.sleep(100);
        names = listHighestPriorityThreads(processId);
      }

      // The starter, the heartbeat, the serial section, the publisher and the recovery scan.
      assertThat(names).containsOnly("critical");
    } finally {
      cluster.stopAll();
    }
  }

  private static List<String> listHighestPriorityThreads(long processId) throws IOException {
    ListMultimap<Integer, String> namesByNiceness = ArrayListMultimap.create();
    try (DirectoryStream<Path> tasks =
        Files.newDirectoryStream(Path.of("/proc/" + processId + "/task"))) {
      for (Path task : tasks) {
        try {
          String status = Files.readString(task.resolve("stat"));
          int nameEnd = status.lastIndexOf(')');
          namesByNiceness.put(
              Integer.valueOf(
                  Splitter.on(' ').splitToList(status.substring(nameEnd + 2)).get(NICENESS_INDEX)),
              status.substring(status.indexOf('(') + 1, nameEnd));
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return namesByNiceness.get(Collections.min(namesByNiceness.keySet()));
  }
}
