package dev.lockstep.differential.check;

import com.google.common.base.Ascii;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.List;

/** A history in which the cluster and DuckDB differ at {@code steps[stepIndex]}. */
public record Difference(List<Step> steps, int stepIndex, Mismatch mismatch) {
  Step getStep() {
    return steps.get(stepIndex);
  }

  /** Returns the steps, with the mismatch as a comment after its step. */
  public String formatReproduction() {
    List<String> lines = new ArrayList<>(steps.stream().map(Step::toString).toList());
    lines.add(
        stepIndex + 1,
        "-- ^ "
            + mismatch.kind()
            + ": "
            + Ascii.truncate(mismatch.detail().replace('\n', ' '), 1_000, "..."));
    return String.join("\n", lines);
  }
}
