package dev.lockstep.differential.grammar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column that an expression can name.
 *
 * @param sql the reference to it, qualified or not
 * @param baseTable the table that stores it under {@code name}, or null if it is derived
 */
record Field(String sql, String name, TypeFamily family, @Nullable String baseTable) {
  static Field createDerived(String name, TypeFamily family) {
    return new Field(name, name, family, null);
  }

  static List<String> listNames(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }

  Field withQualifier(String alias) {
    return new Field(alias + "." + name, name, family, baseTable);
  }

  Field withoutQualifier() {
    return new Field(name, name, family, baseTable);
  }

  boolean isQualified() {
    return !sql.equals(name);
  }
}
