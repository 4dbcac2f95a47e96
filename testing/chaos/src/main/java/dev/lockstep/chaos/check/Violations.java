package dev.lockstep.chaos.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Counts the checks of each promise, and collects those that fail. */
final class Violations {
  private final List<Violation> violations = new ArrayList<>();
  private final Multiset<Promise> checkCounts = HashMultiset.create();

  @FormatMethod
  void checkPromise(Promise promise, boolean isKept, String format, @Nullable Object... arguments) {
    checkCounts.add(promise);
    if (!isKept) {
      violations.add(new Violation(promise, String.format(Locale.ROOT, format, arguments)));
    }
  }

  Multiset<Promise> getCheckCounts() {
    return checkCounts;
  }

  List<Violation> toList() {
    return List.copyOf(violations);
  }
}
