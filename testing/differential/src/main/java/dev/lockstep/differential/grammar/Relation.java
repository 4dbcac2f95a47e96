package dev.lockstep.differential.grammar;

import java.util.List;

/** A table name, a query or a FROM clause, and the columns that it provides. */
record Relation(String sql, List<Field> fields) {
  Relation withAlias(String alias) {
    return new Relation(
        sql + " AS " + alias, fields.stream().map(field -> field.withQualifier(alias)).toList());
  }

  Relation withSql(String newSql) {
    return new Relation(newSql, fields);
  }
}
