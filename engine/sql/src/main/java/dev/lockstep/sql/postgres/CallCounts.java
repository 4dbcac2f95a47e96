package dev.lockstep.sql.postgres;

import dev.lockstep.sql.postgres.function.FunctionRules;

/** Counts the calls of one query level that do not compute one value from one row. */
final class CallCounts {
  private int setFunctionCount;
  private int aggregateCount;

  /** Counts a call outside FROM. */
  void countCall(Call call) {
    if (SetFunctions.isSetReturning(call.name())) {
      setFunctionCount++;
    }
    if (FunctionRules.isAggregate(call.name())
        || call.name().equals("grouping")
        || call.clauses().window() != null) {
      aggregateCount++;
    }
  }

  int getSetFunctionCount() {
    return setFunctionCount;
  }

  /** Includes window functions. */
  int getAggregateCount() {
    return aggregateCount;
  }
}
