package dev.lockstep.sql.postgres.parser;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.scope.BranchGuards;
import dev.lockstep.sql.postgres.scope.BranchGuards.Branch;
import dev.lockstep.sql.postgres.scope.BranchGuards.Operand;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Translates a CASE expression, after its first keyword. */
record CaseParser(Cursor cursor, Context context, Scope scope, ExpressionParser expressions) {
  Expression readCase() {
    Operand subjectOperand =
        cursor.isAt("when") ? null : BranchGuards.readOperand(scope, expressions::readExpression);
    Expression subject = subjectOperand == null ? null : subjectOperand.value();
    Supplier<Expression> testReader =
        subject == null ? expressions::readCondition : expressions::readExpression;
    List<Expression> conditions = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    BranchGuards guards = scope.getBranchGuards();
    Branch remaining = guards.getBranch();
    do {
      cursor.expect("when");
      Operand test =
          guards.readBranch(remaining, () -> BranchGuards.readOperand(scope, testReader));
      conditions.add(test.value());
      cursor.expect("then");
      Supplier<Optional<Operand>> condition =
          () -> subjectOperand == null ? Optional.of(test) : compareOperands(subjectOperand, test);
      results.add(
          guards.readBranch(
              new Branch(remaining, condition, "IS TRUE"), expressions::readExpression));
      remaining = new Branch(remaining, condition, "IS NOT TRUE");
    } while (cursor.isAt("when"));
    Expression fallback =
        cursor.accept("else")
            ? guards.readBranch(remaining, expressions::readExpression)
            : Expression.NULL;
    cursor.expect("end");
    results.add(fallback);
    // PostgreSQL starts its choice of the type with ELSE, which can make that choice a refusal.
    var _ = Coercions.findCommonType(results.reversed());

    StringBuilder sql = new StringBuilder("CASE");
    String suffix = " END";
    if (subject != null && subject.isRow()) {
      conditions.replaceAll(candidate -> context.applyOperator("=", subject, candidate));
    } else if (subject != null) {
      conditions.addFirst(subject);
      conditions = new ArrayList<>(Comparisons.coerceOperands(context, conditions));
      String subjectSql = conditions.removeFirst().getSql();
      // DuckDB evaluates the subject again for each branch.
      if (Templates.isVolatile(subjectSql)) {
        sql.insert(0, "list_transform([" + subjectSql + "], lambda lockstep_case_subject: ");
        subjectSql = "lockstep_case_subject";
        suffix += ")[1]";
      }
      sql.append(' ').append(subjectSql);
    }
    List<Expression> tests = conditions;
    String end = suffix;
    return context
        .selectValue(
            results,
            values -> Expression.of(sql + renderBranches(tests, values) + end, SqlType.OPAQUE))
        .withDefaultLabel(fallback, "case")
        .withCommonMaxLength(results);
  }

  /** Only for integers and texts does the comparison not depend on the other branches. */
  private Optional<Operand> compareOperands(Operand subject, Operand candidate) {
    Expression value = subject.value();
    Expression constant = candidate.value();
    return constant.isConstant()
            && (value.getType().equals(SqlType.TEXT)
                || (value.getType().isInteger() && constant.getType().isInteger()))
        ? Optional.of(
            new Operand(
                context.applyOperator("=", value, constant), subject.paths(), subject.isRowValue()))
        : Optional.empty();
  }

  private static String renderBranches(List<Expression> conditions, List<Expression> values) {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < conditions.size(); index++) {
      sql.append(" WHEN ")
          .append(conditions.get(index).getBareSql())
          .append(" THEN ")
          .append(values.get(index));
    }
    return sql + " ELSE " + values.getLast();
  }
}
