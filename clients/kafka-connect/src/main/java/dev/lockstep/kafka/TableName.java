package dev.lockstep.kafka;

import com.google.common.base.Ascii;

/** The name of a table, in lower case because Lockstep ignores the case of ASCII letters. */
record TableName(String dataset, String table) {
  TableName {
    dataset = Ascii.toLowerCase(dataset);
    table = Ascii.toLowerCase(table);
  }

  static String quoteIdentifier(String identifier) {
    return "\"" + identifier.replace("\"", "\"\"") + "\"";
  }

  String toSql() {
    return quoteIdentifier(dataset) + "." + quoteIdentifier(table);
  }

  @Override
  public String toString() {
    return dataset + "." + table;
  }
}
