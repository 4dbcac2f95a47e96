package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Exchange;
import dev.lockstep.chaos.history.Event.Fault;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.History;
import dev.lockstep.chaos.history.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What clients experienced during all faults of one kind. */
public record FaultImpact(String kind, int faultCount, Service commits, Service reads) {
  /** The kind that stands for the time between faults. */
  static final String NO_FAULT = "(no fault)";

  /**
   * Statistics of the requests sent during the faults.
   *
   * @param failedCount requests that timed out, lost their connection or got a retryable error
   * @param p99Micros of the other requests
   * @param maxGapMicros the longest time without any successful response that overlaps a fault
   */
  public record Service(long requestCount, long failedCount, long p99Micros, long maxGapMicros) {}

  /** Unlike the checks, this compares times across files, so clock skew blurs the attribution. */
  static List<FaultImpact> measureImpacts(List<History> histories) {
    List<Call> sends = listCalls(histories, exchange -> exchange instanceof Send);
    // Other selectors can succeed without the catalog, which would hide its outages.
    List<Call> reads =
        listCalls(
            histories,
            exchange -> exchange instanceof Read read && read.selector().equals(Selector.LATEST));
    List<Fault> faults =
        histories.stream()
            .flatMap(history -> history.listEvents(Fault.class).stream())
            .sorted(Comparator.comparingLong(Fault::startMicros))
            .toList();
    Map<String, List<Fault>> faultsByKind =
        new TreeMap<>(faults.stream().collect(Collectors.groupingBy(Fault::kind)));
    faultsByKind.put(NO_FAULT, listIntervalsBetween(faults));
    List<FaultImpact> impacts = new ArrayList<>();
    faultsByKind.forEach(
        (kind, windows) ->
            impacts.add(
                new FaultImpact(
                    kind,
                    kind.equals(NO_FAULT) ? 0 : windows.size(),
                    measureService(sends, windows),
                    measureService(reads, windows))));
    return impacts;
  }

  private static List<Call> listCalls(List<History> histories, Predicate<Exchange> filter) {
    return histories.stream()
        .flatMap(history -> history.listEvents(Exchange.class).stream())
        .filter(filter)
        .map(Exchange::call)
        .sorted(Comparator.comparingLong(Call::endMicros))
        .toList();
  }

  private static List<Fault> listIntervalsBetween(List<Fault> faults) {
    if (faults.isEmpty()) {
      return List.of(new Fault(NO_FAULT, "", 0, Long.MAX_VALUE, null));
    }
    List<Fault> intervals = new ArrayList<>();
    long startMicros = faults.getFirst().endMicros();
    for (Fault next : faults) {
      long endMicros = next.startMicros();
      if (startMicros < endMicros) {
        intervals.add(new Fault(NO_FAULT, "", startMicros, endMicros, null));
      }
      startMicros = Math.max(startMicros, next.endMicros());
    }
    return intervals;
  }

  private static Service measureService(List<Call> calls, List<Fault> windows) {
    List<Call> sent =
        calls.stream()
            .filter(call -> overlapsAny(call.startMicros(), call.startMicros(), windows))
            .toList();
    long[] latencies =
        sent.stream()
            .filter(call -> !call.isRetryable())
            .mapToLong(call -> call.endMicros() - call.startMicros())
            .sorted()
            .toArray();
    long[] successTimes =
        calls.stream().filter(Call::isSuccess).mapToLong(Call::endMicros).toArray();
    long maxGapMicros =
        IntStream.range(1, successTimes.length)
            .filter(i -> overlapsAny(successTimes[i - 1], successTimes[i], windows))
            .mapToLong(i -> successTimes[i] - successTimes[i - 1])
            .max()
            .orElse(0);
    return new Service(
        sent.size(),
        sent.size() - latencies.length,
        latencies.length == 0 ? 0 : latencies[Math.ceilDiv(latencies.length * 99, 100) - 1],
        maxGapMicros);
  }

  private static boolean overlapsAny(long startMicros, long endMicros, List<Fault> windows) {
    return windows.stream()
        .anyMatch(window -> startMicros < window.endMicros() && endMicros >= window.startMicros());
  }
}
