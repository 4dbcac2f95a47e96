package dev.lockstep.differential.engine;

import java.util.List;

/** The response of one side to a query or a write. */
public sealed interface Outcome {
  /** A result column. */
  record Column(String name, String type) {
    public Column {
      type = type.replace("TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ");
    }

    @Override
    public String toString() {
      return name + " " + type;
    }
  }

  /** A query result, with values in the forms of {@link CanonicalValues}. */
  record Rows(List<Column> columns, List<List<Object>> rows) implements Outcome {}

  /** An applied write. */
  record Committed() implements Outcome {}

  /**
   * An error. {@code isRefusal} is false if it reports a fault of the system, not of the request.
   */
  record Failure(String message, boolean isRefusal) implements Outcome {}
}
