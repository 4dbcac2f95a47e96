package dev.lockstep.differential.grammar;

import java.util.List;

/**
 * The share of predicates, in percent, that use each feature. It differs between histories, so that
 * a defect in one feature does not end them all.
 */
record Features(int falliblePercent, int parameterPercent, int subqueryPercent) {
  static Features drawFeatures(Choices choices) {
    return new Features(
        choices.pickOne(List.of(0, 0, 5, 30)),
        choices.pickOne(List.of(0, 15, 40)),
        choices.pickOne(List.of(0, 5, 15)));
  }

  Features withoutParameters() {
    return new Features(falliblePercent, 0, subqueryPercent);
  }

  Features withoutFallibleExpressions() {
    return new Features(0, parameterPercent, subqueryPercent);
  }
}
