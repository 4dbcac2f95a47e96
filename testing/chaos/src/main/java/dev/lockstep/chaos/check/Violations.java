package dev.lockstep.chaos.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Collects violations. */
final class Violations {
  private final List<Violation> violations = new ArrayList<>();

  @FormatMethod
  void addViolation(Promise promise, String format, Object... arguments) {
    violations.add(new Violation(promise, String.format(Locale.ROOT, format, arguments)));
  }

  List<Violation> toList() {
    return List.copyOf(violations);
  }
}
