package dev.lockstep.transaction.sql;

import dev.lockstep.format.schema.TableName;

/** Parses CREATE POLICY and DROP POLICY. */
final class PolicyStatements {
  private PolicyStatements() {}

  static DdlStatement parseCreate(TokenCursor cursor) {
    cursor.expect("CREATE POLICY");
    String name = cursor.readIdentifier("a policy name");
    DdlStatement.PolicyScope scope = parseScope(cursor);
    cursor.rejectUnsupported("combine the conditions with AND", "AS RESTRICTIVE");
    cursor.accept("AS PERMISSIVE");
    cursor.accept("FOR SELECT");
    cursor.rejectUnsupported("a policy governs the reads of all tokens with claims", "FOR", "TO");
    cursor.expect("USING (");
    SqlFragment condition = cursor.readFragment("a condition");
    cursor.expect(")");
    return new DdlStatement.CreatePolicy(name, scope, condition);
  }

  static DdlStatement parseDrop(TokenCursor cursor) {
    cursor.expect("DROP POLICY");
    boolean ifExists = cursor.accept("IF EXISTS");
    return new DdlStatement.DropPolicy(
        cursor.readIdentifier("a policy name"), parseScope(cursor), ifExists);
  }

  private static DdlStatement.PolicyScope parseScope(TokenCursor cursor) {
    cursor.expect("ON");
    if (cursor.accept("ALL TABLES IN SCHEMA")) {
      return new DdlStatement.PolicyScope(cursor.readDatasetName(), null);
    }
    TableName table = cursor.readTableName();
    return new DdlStatement.PolicyScope(table.dataset(), table);
  }
}
