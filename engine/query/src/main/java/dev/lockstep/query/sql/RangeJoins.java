package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * Finds the joins that DuckDB's inequality join can get wrong: those that track matched rows, and
 * have a predicate besides their comparisons. See journal/bugs/range-join-marks-wrong-rows.md.
 */
final class RangeJoins {
  /** Two inequalities and the predicate. */
  private static final int MIN_SEMI_JOIN_TERM_COUNT = 3;

  /** An outer join is wrong only with a third comparison. */
  private static final int MIN_OUTER_JOIN_TERM_COUNT = 4;

  private RangeJoins() {}

  /** Counts terms at any depth and on either side, so it can err only toward true. */
  static boolean appliesTo(JsonNode node) {
    if (!Ast.hasType(node, "JOIN") || Ast.getText(node, "join_type").equals("INNER")) {
      return false;
    }
    int inequalityCount = 0;
    int termCount = 1;
    for (JsonNode term : Ast.listNodes(node.path("condition"))) {
      if (Ast.hasClass(term, "BETWEEN")) {
        inequalityCount += 2;
        termCount++;
      } else if (Ast.hasClass(term, "CONJUNCTION")) {
        termCount += term.path("children").size() - 1;
      } else if (Ast.getText(term, "type").contains("THAN")) {
        inequalityCount++;
      }
    }
    return inequalityCount >= 2
        && termCount
            >= (Ast.isSemiOrAntiJoin(node) ? MIN_SEMI_JOIN_TERM_COUNT : MIN_OUTER_JOIN_TERM_COUNT);
  }
}
