package dev.lockstep.chaos.check;

import com.google.common.collect.Multiset;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;

/**
 * The verdict on a run.
 *
 * @param maxPendingMicros the longest time for which a key was seen pending without a writer
 */
public record Report(
    List<Violation> violations,
    Multiset<Promise> checkCounts,
    Map<String, Long> operationCounts,
    long maxPendingMicros,
    List<FaultImpact> impacts) {
  private static final int MAX_EXAMPLES_PER_PROMISE = 10;

  public void printReport(PrintWriter output) {
    operationCounts.forEach((name, count) -> output.printf("%,10d  %s%n", count, name));
    output.printf(
        "%,10d  ms: longest pending intent without a writer%n%n", maxPendingMicros / 1000);
    output.printf("%-34s| %-35s| %s%n", "", "commit requests", "pages of the latest version");
    String header = "    sent  failed   p99 ms   gap ms ";
    output.printf("%-28s%5s | %s| %s%n", "fault", "count", header, header);
    for (FaultImpact impact : impacts) {
      output.printf(
          "%-28s%5d | %s| %s%n",
          impact.kind(),
          impact.faultCount(),
          formatService(impact.commits()),
          formatService(impact.reads()));
    }
    output.println();
    for (Promise promise : Promise.values()) {
      List<Violation> found = violations.stream().filter(v -> v.promise() == promise).toList();
      int checkCount = checkCounts.count(promise);
      String verdict = found.isEmpty() ? "ok" : found.size() + " VIOLATIONS";
      output.printf(
          "%-18s %s%n",
          promise,
          checkCount == 0 ? "not checked" : "%s in %,d checks".formatted(verdict, checkCount));
      found.stream()
          .limit(MAX_EXAMPLES_PER_PROMISE)
          .forEach(violation -> output.println("    " + violation.evidence()));
    }
    output.printf("%n%d violations%n", violations.size());
    output.flush();
  }

  private static String formatService(FaultImpact.Service service) {
    return "%8d%8d%9d%9d "
        .formatted(
            service.requestCount(),
            service.failedCount(),
            service.p99Micros() / 1000,
            service.maxGapMicros() / 1000);
  }
}
