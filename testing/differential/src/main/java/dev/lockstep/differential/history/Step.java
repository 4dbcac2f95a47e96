package dev.lockstep.differential.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Collectors;

/** One step of a history. Its {@code toString} is its part of a reproduction. */
public sealed interface Step {
  /** The dataset that steps name. Each run on a cluster substitutes a new one. */
  String DATASET = "ds";

  /** One commit of {@code operations}, and the statements that have the same effect in DuckDB. */
  record Write(List<ObjectNode> operations, List<Statement> referenceStatements) implements Step {
    /** Returns a write that is the same SQL on both sides. */
    public static Write of(Statement statement) {
      return new Write(List.of(createSqlOperation(statement)), List.of(statement));
    }

    public static ObjectNode createSqlOperation(Statement statement) {
      ObjectNode operation =
          JsonNodeFactory.instance.objectNode().put("op", "sql").put("sql", statement.sql());
      operation.putArray("parameters").addAll(statement.parameters());
      return operation;
    }

    public static ObjectNode createTableOperation(String name, String table) {
      return JsonNodeFactory.instance.objectNode().put("op", name).put("table", table);
    }

    @Override
    public String toString() {
      String text =
          operations.stream().map(Write::formatOperation).collect(Collectors.joining("\n"));
      return operations.size() == 1 ? text : "BEGIN;\n" + text + "\nCOMMIT;";
    }

    private static String formatOperation(ObjectNode operation) {
      if (!operation.has("sql")) {
        return operation.toString();
      }
      JsonNode parameters = operation.path("parameters");
      return operation.path("sql").asText()
          + ";"
          + (parameters.isEmpty() ? "" : " -- parameters: " + parameters);
    }
  }

  /** A query of the latest version. */
  record Read(Query query) implements Step {
    @Override
    public String toString() {
      return query.getStatement().toString();
    }
  }

  /** A query that DuckDB answers now, and the cluster after the last step, at this version. */
  record DeferredRead(Query query) implements Step {
    @Override
    public String toString() {
      return "-- after the last step, at this version:\n" + query.getStatement();
    }
  }

  /** Selects the version for later restores. {@code referenceSql} saves the rows in DuckDB. */
  record RestorePoint(String referenceSql) implements Step {
    @Override
    public String toString() {
      return "-- the next restore selects this version";
    }
  }

  /** Waits, for a limited time, until the cluster has written another deletion vector. */
  record VectorWait() implements Step {
    @Override
    public String toString() {
      return "-- wait for a deletion vector";
    }
  }

  /** Waits until the cluster has compacted the dataset. */
  record Compaction() implements Step {
    @Override
    public String toString() {
      return "-- wait for compaction";
    }
  }
}
