package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.ColumnNames;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Turns {@code least} and {@code greatest} into {@code min} and {@code max} of a list. Only those
 * compare intervals by their length, rather than field by field.
 */
public final class ListExtremes implements Rewrite {
  private static final Map<String, String> AGGREGATES = Map.of("least", "min", "greatest", "max");

  private static final Pattern CALL = Pattern.compile("(?i)(least|greatest)\"?\\(");

  @Override
  public void rewriteStatement(StatementDraft statement) {
    if (statement.getPlans().isEmpty()) {
      return;
    }
    // DuckDB also evaluates a constant call for the Java executor.
    boolean hasConstantCall =
        selectConstantCalls(statement.getExecution(), statement.getSql())
            .map(statement.getContext()::readPlans)
            .filter(ListExtremes::hasIntervalExtreme)
            .isPresent();
    if (hasConstantCall) {
      statement.getContext().requireDuckDb("least or greatest of constant intervals");
    }
    if (hasConstantCall || hasIntervalExtreme(statement.getPlans())) {
      statement.setSql(replaceCalls(statement.getExecution(), statement.getSql()));
    }
  }

  private static boolean hasIntervalExtreme(JsonNode plans) {
    return SerializedPlans.listNodes(plans).stream()
        .filter(node -> isExtreme(SerializedPlans.getName(node)))
        .anyMatch(call -> SerializedPlans.getType(call).path("id").asText().equals("INTERVAL"));
  }

  private static boolean isExtreme(String functionName) {
    return AGGREGATES.containsKey(functionName);
  }

  /**
   * Returns a query that selects the calls of {@code sql} that read no column. DuckDB's binder can
   * evaluate those, so that the plan of {@code sql} lacks them.
   */
  private static Optional<String> selectConstantCalls(Execution execution, String sql) {
    if (!CALL.matcher(sql).find()) {
      return Optional.empty();
    }
    List<ObjectNode> calls =
        Ast.listNodes(Ast.parse(execution, sql)).stream()
            .filter(node -> isExtreme(Ast.getFunctionName(node)))
            .filter(call -> !Ast.containsNode(call, ListExtremes::mayReadRows))
            .toList();
    if (calls.isEmpty()) {
      return Optional.empty();
    }
    ObjectNode select = Ast.createSelect(calls.getFirst());
    select.putArray("select_list").addAll(calls);
    return Optional.of(Ast.formatQuery(execution, select));
  }

  private static boolean mayReadRows(JsonNode node) {
    return Ast.getText(node, "class").matches("COLUMN_REF|POSITIONAL_REFERENCE|STAR|SUBQUERY")
        || node.at("/qualified_name/path").size() > 1;
  }

  /** Rewrites the calls of every type, so that those that GROUP BY repeats stay equal to it. */
  private static String replaceCalls(Execution execution, String sql) {
    ObjectNode query = Ast.parse(execution, sql);
    Runnable nameRestorer = ColumnNames.recordNames(execution, query);
    for (ObjectNode call : Ast.listNodes(query)) {
      String aggregate = AGGREGATES.get(Ast.getFunctionName(call));
      if (aggregate != null) {
        ObjectNode list = Ast.copyNode(call).put("alias", "").put("function_name", "list_value");
        // The path of a method call starts with its receiver.
        int nameIndex = list.at("/qualified_name/path").size() - 1;
        list.withArray("/qualified_name/path").set(nameIndex, "list_value");
        Ast.replaceExpression(
            call,
            Ast.createCall(
                "list_aggregate", List.of(list, Ast.createLiteral("STRING", aggregate))));
      }
    }
    nameRestorer.run();
    return Ast.formatQuery(execution, query);
  }
}
