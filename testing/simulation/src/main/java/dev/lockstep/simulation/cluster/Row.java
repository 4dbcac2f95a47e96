package dev.lockstep.simulation.cluster;

import com.google.common.base.Splitter;
import java.util.List;

/**
 * A row names the attempt that wrote it, so every visible row can be traced to one commit.
 *
 * @param partition the unit of row conflicts
 */
public record Row(String key, String attemptId, int partition) {
  static Row parseLine(String line) {
    List<String> fields = Splitter.on(' ').splitToList(line);
    return new Row(fields.get(0), fields.get(1), Integer.parseInt(fields.get(2)));
  }

  String toLine() {
    return key + " " + attemptId + " " + partition;
  }
}
