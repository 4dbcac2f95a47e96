package dev.lockstep.common;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gives a map an order that a restarted job repeats, so that its retry has the same content. */
public final class StableMaps {
  /** The class of {@link Map#of()}, whose order changes with each start of the JVM. */
  public static final Class<?> RANDOMIZED_CLASS = Map.of().getClass();

  private StableMaps() {}

  /** Sorts a map of {@link #RANDOMIZED_CLASS} by the text of its keys, and returns any other. */
  public static Map<?, ?> stabilizeOrder(Map<?, ?> map) {
    if (!RANDOMIZED_CLASS.isInstance(map)) {
      return map;
    }
    Map<Object, Object> sorted = new LinkedHashMap<>();
    map.entrySet().stream()
        .sorted(Comparator.comparing(entry -> String.valueOf(entry.getKey())))
        .forEachOrdered(entry -> sorted.put(entry.getKey(), entry.getValue()));
    return sorted;
  }
}
