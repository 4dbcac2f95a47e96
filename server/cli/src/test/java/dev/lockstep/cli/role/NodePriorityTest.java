package dev.lockstep.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.client.HttpConfig;
import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.client.Query;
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

  /** Nothing waits for this thread, so it alone yields to the others. */
  private static final String COMPILER_THREAD_NAME = "C2 CompilerThre";

  @Test
  @Timeout(120)
  void runsNodeAndDuckDbAtTheInheritedNiceness(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-Xmx512m")));
    try {
      ProcessHandle node =
          cluster.readClusterFile().processes().stream()
              .filter(process -> process.name().equals("node-0"))
              .findFirst()
              .flatMap(process -> ProcessHandle.of(process.pid()))
              .orElseThrow();
      try (LockstepHttpClient client =
          LockstepHttpClient.create(
              HttpConfig.of(
                  cluster.readClusterFile().getNodeUrls(), cluster.getSettings().token()))) {
        // Only DuckDB has lists, so this starts its process for queries.
        client.query(Query.of("SELECT len([range]) FROM range(1)"));
      }
      int expectedNiceness =
          Collections.min(listThreadsByNiceness(ProcessHandle.current().pid()).keySet());
      List<ProcessHandle> duckDbProcesses = node.children().toList();

      assertThat(listThreadsByNiceness(node.pid()).keySet()).containsExactly(expectedNiceness);
      assertThat(duckDbProcesses).isNotEmpty();
      for (ProcessHandle process : duckDbProcesses) {
        assertThat(listThreadsByNiceness(process.pid()).keySet()).containsExactly(expectedNiceness);
      }
    } finally {
      cluster.stopAll();
    }
  }

  private static ListMultimap<Integer, String> listThreadsByNiceness(long processId)
      throws IOException {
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
    namesByNiceness.values().removeIf(COMPILER_THREAD_NAME::equals);
    return namesByNiceness;
  }
}
