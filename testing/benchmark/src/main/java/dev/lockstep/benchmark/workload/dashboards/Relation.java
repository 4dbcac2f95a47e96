package dev.lockstep.benchmark.workload.dashboards;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The selected rows of a table in the model, and the keys to aggregate them by. */
record Relation(List<Fact> facts, List<Attribute> keys) {
  Relation filter(Predicate<Fact> predicate) {
    return new Relation(facts.stream().filter(predicate).toList(), keys);
  }

  Relation groupBy(Attribute... attributes) {
    return new Relation(facts, List.of(attributes));
  }

  /** Returns the keys and {@code measures} of each group, in key order; without keys, one row. */
  Rows aggregate(Measure... measures) {
    Map<List<Object>, List<Fact>> groups =
        keys.isEmpty()
            ? Map.of(List.of(), facts)
            : facts.stream().collect(Collectors.groupingBy(this::computeKey));
    return Rows.of(
        groups.entrySet().stream()
            .sorted(Map.Entry.comparingByKey(Comparators.lexicographical(Rows::compareValues)))
            .map(
                group ->
                    Stream.concat(
                            group.getKey().stream(),
                            Stream.of(measures)
                                .map(measure -> measure.computeValue(group.getValue())))
                        .toList()));
  }

  private List<Object> computeKey(Fact fact) {
    List<Object> values = new ArrayList<>(keys.size());
    keys.forEach(key -> values.add(key.getValue(fact)));
    return values;
  }
}
