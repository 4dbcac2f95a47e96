package dev.lockstep.differential.grammar;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Builds one FROM clause, and tracks which unqualified names are unambiguous in it. */
final class JoinBuilder {
  private final Choices choices;
  private final ExpressionGenerator expressions;
  private final StringBuilder sql;
  private final List<Field> qualifiedFields;

  /** The columns of USING and NATURAL, which take precedence over others of the same name. */
  private final List<Field> mergedFields = new ArrayList<>();

  JoinBuilder(Choices choices, ExpressionGenerator expressions, Relation first) {
    this.choices = choices;
    this.expressions = expressions;
    sql = new StringBuilder(first.sql());
    qualifiedFields = new ArrayList<>(first.fields());
  }

  /** A comma binds less tightly than JOIN, so it is used only if {@code isLast}. */
  void addJoin(Relation right, boolean isLast) {
    if (choices.drawBoolean(12)) {
      sql.append(isLast ? ", " : " CROSS JOIN ").append(right.sql());
      qualifiedFields.addAll(right.fields());
      return;
    }
    String kind =
        choices.pickOne("", "", "", " LEFT", " LEFT", " RIGHT", " FULL", " SEMI", " ANTI");
    String join = kind + " JOIN " + right.sql();
    List<String> rightNames = Field.listNames(right.fields());
    List<Field> commonFields =
        listUnqualifiedFields().stream()
            .filter(field -> rightNames.contains(field.name()))
            .toList();
    List<Field> leftFields = List.copyOf(qualifiedFields);
    qualifiedFields.addAll(right.fields());
    if (commonFields.isEmpty() || choices.drawBoolean(isLast ? 65 : 40)) {
      sql.append(join)
          .append(" ON ")
          .append(expressions.generateJoinCondition(leftFields, right.fields(), 80));
      if (choices.drawBoolean(35)) {
        Field field = choices.pickOne(listScope());
        sql.append(" AND ").append(expressions.generateComparison(field.sql(), field.family()));
      }
    } else if (choices.drawBoolean(25)) {
      sql.append(" NATURAL").append(join);
      mergeFields(commonFields);
    } else {
      List<Field> usingFields = choices.pickSome(commonFields, 1, choices.drawInt(1, 2));
      sql.append(join)
          .append(" USING (")
          .append(String.join(", ", Field.listNames(usingFields)))
          .append(')');
      mergeFields(usingFields);
    }
    if (kind.equals(" SEMI") || kind.equals(" ANTI")) {
      qualifiedFields.removeAll(right.fields());
    }
  }

  Relation buildRelation() {
    return new Relation(sql.toString(), listScope());
  }

  private void mergeFields(List<Field> fields) {
    fields.forEach(field -> mergedFields.add(Field.createDerived(field.name(), field.family())));
  }

  private List<Field> listScope() {
    List<Field> scope = new ArrayList<>(qualifiedFields);
    scope.addAll(listUnqualifiedFields());
    // Repeated, so that expressions often pick the names whose binding is the least obvious.
    Collections.nCopies(qualifiedFields.size() / 2, mergedFields).forEach(scope::addAll);
    return scope;
  }

  private List<Field> listUnqualifiedFields() {
    List<String> names = new ArrayList<>(Field.listNames(qualifiedFields));
    names.addAll(Field.listNames(mergedFields));
    return Stream.concat(
            mergedFields.stream().distinct(),
            qualifiedFields.stream()
                .filter(field -> Collections.frequency(names, field.name()) == 1)
                .map(Field::withoutQualifier))
        .toList();
  }
}
