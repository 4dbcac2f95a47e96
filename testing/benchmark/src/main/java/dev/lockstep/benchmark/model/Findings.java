package dev.lockstep.benchmark.model;

import dev.lockstep.benchmark.data.ResultTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the checkers of a run have found. Thread-safe. */
public final class Findings {
  private static final int MAX_MESSAGE_COUNT = 20;

  private final LongAdder checkedAnswerCount = new LongAdder();
  private final LongAdder trueConflictCount = new LongAdder();
  private final LongAdder falseConflictCount = new LongAdder();
  private final List<String> messages = new ArrayList<>();
  private long violationCount;
  private final Consumer<String> violationListener;

  /**
   * Creates findings that pass each of the first violations to {@code violationListener} at once.
   */
  public Findings(Consumer<String> violationListener) {
    this.violationListener = violationListener;
  }

  /** Records a broken promise, which voids the run. */
  public synchronized void addViolation(String message) {
    if (violationCount++ < MAX_MESSAGE_COUNT) {
      messages.add(message);
      violationListener.accept(message);
    }
  }

  /** Records a violation if {@code actual} differs from {@code expected}. */
  public void checkAnswer(
      List<ResultTable> expected, List<ResultTable> actual, Supplier<String> description) {
    checkedAnswerCount.increment();
    Answers.findDifference(expected, actual)
        .ifPresent(
            difference ->
                addViolation("wrong answer: %s; %s".formatted(difference, description.get())));
  }

  void addConflict(boolean isTrue) {
    (isTrue ? trueConflictCount : falseConflictCount).increment();
  }

  /** Returns the first violations. */
  public synchronized List<String> listViolations() {
    return List.copyOf(messages);
  }

  public synchronized long getViolationCount() {
    return violationCount;
  }

  public long getCheckedAnswerCount() {
    return checkedAnswerCount.sum();
  }

  public long getTrueConflictCount() {
    return trueConflictCount.sum();
  }

  public long getFalseConflictCount() {
    return falseConflictCount.sum();
  }
}
