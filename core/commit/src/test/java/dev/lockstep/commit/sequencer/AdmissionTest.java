package dev.lockstep.commit.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Admission in front of a model of a sequencer that answers two submits in each millisecond. */
class AdmissionTest {
  private static final int CAPACITY_PER_SECOND = 2000;

  private record Submit(int id, String dataset, long sentAtNanos) {}

  private long nowNanos;
  private final Admission admission = new Admission(() -> nowNanos);
  private final Queue<Submit> queue = new ArrayDeque<>();
  private final Multiset<String> answered = HashMultiset.create();
  private final Multiset<String> refused = HashMultiset.create();
  private long maxDelayNanos;
  private int nextId;

  @Test
  void sharesCapacityEquallyBetweenBusyDatasetsAndRefusesNoQuietOne() {
    Map<String, Integer> rates = Map.of("flood", 20_000, "busy", 2000, "quiet", 100);
    runLoad(rates, 5);
    runLoad(rates, 10);

    assertThat(answered).hasSize(10 * CAPACITY_PER_SECOND);
    assertThat(refused.count("quiet")).isZero();
    assertThat(answered.count("flood")).isBetween(9000, 10_000);
    assertThat(answered.count("busy")).isBetween(9000, 10_000);
    assertThat(Duration.ofNanos(maxDelayNanos)).isLessThan(Admission.MAX_DELAY);
  }

  @Test
  void refusesNothingSoonAfterTheLoadDrops() {
    runLoad(Map.of("first", 4000), 10);
    runLoad(Map.of("first", 1500), 1);
    runLoad(Map.of("first", 1500), 5);

    assertThat(refused).isEmpty();
  }

  @Test
  void admitsBurstWithoutEarlierThroughput() {
    runLoad(Map.of("first", 3500), 1);

    assertThat(refused).isEmpty();
  }

  private void runLoad(Map<String, Integer> ratesByDataset, int seconds) {
    answered.clear();
    refused.clear();
    maxDelayNanos = 0;
    for (long millis = 0; millis < 1000L * seconds; millis++) {
      nowNanos += 1_000_000;
      for (Map.Entry<String, Integer> rate : new TreeMap<>(ratesByDataset).entrySet()) {
        long count = (millis + 1) * rate.getValue() / 1000 - millis * rate.getValue() / 1000;
        LongStream.range(0, count).forEach(_ -> sendSubmit(rate.getKey()));
      }
      for (int count = 0; count < CAPACITY_PER_SECOND / 1000 && !queue.isEmpty(); count++) {
        Submit submit = queue.remove();
        admission.recordOutcome();
        admission.removeRequest(submit);
        answered.add(submit.dataset());
        maxDelayNanos = Math.max(maxDelayNanos, nowNanos - submit.sentAtNanos());
      }
    }
  }

  private void sendSubmit(String dataset) {
    if (admission.tryAdmit(dataset)) {
      Submit submit = new Submit(nextId++, dataset, nowNanos);
      queue.add(submit);
      admission.addRequest(submit, dataset);
    } else {
      refused.add(dataset);
    }
  }
}
