package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PurgeTest {
  @Test
  void syncsTheSnapshotsThatReplaceAnOlderOne(@TempDir Path directory) throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    files.writeInitialSnapshot("secret");
    Path initial = files.listFiles().getFirst();
    for (int zxid = 1; zxid <= 3; zxid++) {
      Files.copy(initial, initial.resolveSibling("snapshot." + zxid));
    }
    Path recordingFile = directory.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      files.purgeOldFiles();
      recording.stop();
      recording.dump(recordingFile);
    }

    List<String> syncedPaths =
        RecordingFile.readAllEvents(recordingFile).stream()
            .map(event -> event.getString("path"))
            .toList();
    assertThat(files.listFiles())
        .hasSize(3)
        .doesNotContain(initial)
        .map(Path::toString)
        .isSubsetOf(syncedPaths);
  }
}
