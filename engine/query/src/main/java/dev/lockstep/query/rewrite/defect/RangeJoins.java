package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.Set;

/**
 * Finds the joins that DuckDB's inequality join can get wrong: those that track matched rows, and
 * have a predicate besides their comparisons. See journal/bugs/range-join-marks-wrong-rows.md.
 */
public final class RangeJoins implements Rewrite {
  /** Two inequalities and the predicate. */
  private static final int MIN_SEMI_JOIN_TERM_COUNT = 3;

  /** An outer join is wrong only with a third comparison. */
  private static final int MIN_OUTER_JOIN_TERM_COUNT = 4;

  @Override
  public boolean mayApplyTo(JsonNode query) {
    return Ast.containsNode(query, RangeJoins::appliesTo);
  }

  @Override
  public void configureConnection(Execution execution) {
    execution.disableRangeJoins();
  }

  /** Counts every term that is not known to leave the join, so it can err only toward true. */
  private static boolean appliesTo(JsonNode node) {
    String joinType = Ast.getText(node, "join_type");
    if (!Ast.hasType(node, "JOIN") || joinType.equals("INNER")) {
      return false;
    }
    Set<String> left = CommaJoinKeys.listAliases(node.path("left"));
    Set<String> right = CommaJoinKeys.listAliases(node.path("right"));
    // DuckDB's binder moves a filter of the side that is not preserved below the join.
    Set<String> filteredSide =
        switch (joinType) {
          case "LEFT", "SEMI", "ANTI" -> right;
          case "RIGHT" -> left;
          default -> Set.of();
        };
    int inequalityCount = 0;
    int termCount = 0;
    for (JsonNode conjunct : CommaJoinKeys.streamConjuncts(node.path("condition")).toList()) {
      if (CommaJoinKeys.isEquality(conjunct, left, right)
          || CommaJoinKeys.isEquality(conjunct, right, left)) {
        return false;
      }
      if (readsOnly(conjunct, filteredSide)) {
        continue;
      }
      termCount++;
      for (JsonNode term : Ast.listNodes(conjunct)) {
        if (Ast.hasClass(term, "BETWEEN")) {
          inequalityCount += 2;
          termCount++;
        } else if (Ast.hasClass(term, "CONJUNCTION")) {
          termCount += term.path("children").size() - 1;
        } else if (Ast.getText(term, "type").contains("THAN")) {
          inequalityCount++;
        }
      }
    }
    return inequalityCount >= 2
        && termCount
            >= (Ast.isSemiOrAntiJoin(node) ? MIN_SEMI_JOIN_TERM_COUNT : MIN_OUTER_JOIN_TERM_COUNT);
  }

  private static boolean readsOnly(JsonNode conjunct, Set<String> aliases) {
    return Ast.containsNode(conjunct, term -> Ast.hasClass(term, "COLUMN_REF"))
        && !Ast.containsNode(
            conjunct,
            term ->
                Ast.hasClass(term, "SUBQUERY")
                    || (Ast.hasClass(term, "COLUMN_REF")
                        && !CommaJoinKeys.isColumnOf(term, aliases)));
  }
}
