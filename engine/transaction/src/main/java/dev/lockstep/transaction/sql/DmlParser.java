package dev.lockstep.transaction.sql;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.sql.DmlStatement.Action;
import dev.lockstep.transaction.sql.DmlStatement.Assignment;
import dev.lockstep.transaction.sql.DmlStatement.CopySourceRow;
import dev.lockstep.transaction.sql.DmlStatement.Delete;
import dev.lockstep.transaction.sql.DmlStatement.DeleteRow;
import dev.lockstep.transaction.sql.DmlStatement.DoNothing;
import dev.lockstep.transaction.sql.DmlStatement.Insert;
import dev.lockstep.transaction.sql.DmlStatement.InsertRow;
import dev.lockstep.transaction.sql.DmlStatement.InsertSource;
import dev.lockstep.transaction.sql.DmlStatement.MatchKind;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.OnConflict;
import dev.lockstep.transaction.sql.DmlStatement.QuerySource;
import dev.lockstep.transaction.sql.DmlStatement.Target;
import dev.lockstep.transaction.sql.DmlStatement.Truncate;
import dev.lockstep.transaction.sql.DmlStatement.Update;
import dev.lockstep.transaction.sql.DmlStatement.UpdateRow;
import dev.lockstep.transaction.sql.DmlStatement.ValuesSource;
import dev.lockstep.transaction.sql.DmlStatement.WhenClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses the clause structure of INSERT, UPDATE, DELETE, MERGE and TRUNCATE. */
final class DmlParser {
  private static final String[] INSERT_SOURCE_TERMINATORS = {"ON CONFLICT", "RETURNING"};
  private static final String[] PARENTHESIZED_QUERY_STARTS = {
    "( SELECT", "( WITH", "( FROM", "( VALUES", "( TABLE", "( ("
  };

  private final TokenCursor cursor;
  private final @Nullable SqlFragment withClause;

  DmlParser(TokenCursor cursor, @Nullable SqlFragment withClause) {
    this.cursor = cursor;
    this.withClause = withClause;
  }

  Insert parseInsert() {
    cursor.expect("INSERT");
    OnConflict onConflict = null;
    if (cursor.accept("OR REPLACE")) {
      onConflict = new OnConflict(List.of(), new CopySourceRow(/* byName= */ true), null);
    } else if (cursor.accept("OR IGNORE")) {
      onConflict = new OnConflict(List.of(), new DoNothing(), null);
    }
    cursor.expect("INTO");
    TableName table = cursor.readTableName();
    String alias = cursor.accept("AS") ? cursor.readIdentifier("an alias") : null;
    boolean byName = parseByName();
    List<String> columns =
        !byName && cursor.isAt("(") && !cursor.isAt(PARENTHESIZED_QUERY_STARTS)
            ? cursor.readColumnList()
            : List.of();
    InsertSource source = parseInsertSource(byName);
    if (onConflict == null && cursor.accept("ON CONFLICT")) {
      onConflict = parseOnConflict();
    }
    return new Insert(new Target(table, alias, withClause), columns, source, onConflict);
  }

  private boolean parseByName() {
    return !cursor.accept("BY POSITION") && cursor.accept("BY NAME");
  }

  private InsertSource parseInsertSource(boolean byName) {
    cursor.rejectUnsupported("columns have no defaults, so list the values", "DEFAULT VALUES");
    Optional<InsertSource> values =
        byName ? Optional.empty() : cursor.parseOrBacktrack(this::parseValues);
    return values.isPresent()
        ? values.get()
        : new QuerySource(
            cursor.readFragment("VALUES or a query", INSERT_SOURCE_TERMINATORS), byName);
  }

  /** Returns nothing if the list is only the start of a query, as in {@code VALUES ... UNION}. */
  private Optional<InsertSource> parseValues() {
    if (!cursor.accept("VALUES")) {
      return Optional.empty();
    }
    List<List<SqlFragment>> rows = cursor.readList(this::parseValueList);
    return cursor.isAtEnd() || cursor.isAt(";") || cursor.isAt(INSERT_SOURCE_TERMINATORS)
        ? Optional.of(new ValuesSource(rows))
        : Optional.empty();
  }

  private List<SqlFragment> parseValueList() {
    return cursor.readParenthesizedList(() -> cursor.readFragment("a value", ","));
  }

  private OnConflict parseOnConflict() {
    cursor.rejectUnsupported("list the primary key columns", "ON CONSTRAINT");
    List<String> keyColumns = cursor.isAt("(") ? cursor.readColumnList() : List.of();
    if (cursor.accept("DO NOTHING")) {
      return new OnConflict(keyColumns, new DoNothing(), null);
    }
    cursor.expect("DO UPDATE SET");
    return new OnConflict(keyColumns, new UpdateRow(parseAssignments()), parseWhere());
  }

  Update parseUpdate() {
    cursor.expect("UPDATE");
    Target target = parseTarget();
    cursor.expect("SET");
    List<Assignment> assignments = parseAssignments();
    return new Update(target, assignments, parseTableList("FROM"), parseWhere());
  }

  Delete parseDelete() {
    cursor.expect("DELETE FROM");
    return new Delete(parseTarget(), parseTableList("USING"), parseWhere());
  }

  Truncate parseTruncate() {
    cursor.expect("TRUNCATE");
    cursor.accept("TABLE");
    return new Truncate(cursor.readList(cursor::readTableName));
  }

  Merge parseMerge() {
    cursor.expect("MERGE INTO");
    Target target = parseTarget();
    cursor.expect("USING");
    int sourceStart = cursor.getPosition();
    String sourceAlias = parseMergeSource();
    SqlFragment source = cursor.getFragmentSince(sourceStart);
    SqlFragment condition = null;
    List<String> usingColumns = List.of();
    if (cursor.accept("USING")) {
      usingColumns = cursor.readColumnList();
    } else {
      cursor.expect("ON");
      condition = cursor.readFragment("a join condition", "WHEN");
    }
    List<WhenClause> clauses = new ArrayList<>();
    do {
      clauses.add(parseWhenClause());
    } while (cursor.isAt("WHEN"));
    return new Merge(target, source, sourceAlias, condition, usingColumns, clauses);
  }

  /** Parses one table, table function or subquery, and returns the name that it is visible as. */
  private String parseMergeSource() {
    String name = "unnamed_subquery";
    if (!cursor.isAt("(")) {
      do {
        name = cursor.readIdentifier("a source table or subquery");
      } while (cursor.accept("."));
    }
    if (cursor.accept("(")) {
      cursor.readFragment("a subquery");
      cursor.expect(")");
    }
    if (cursor.accept("AS") || !cursor.isAt("ON", "USING")) {
      name = cursor.readIdentifier("an alias");
      if (cursor.isAt("(")) {
        cursor.readColumnList();
      }
    }
    return name;
  }

  private WhenClause parseWhenClause() {
    MatchKind matchKind;
    if (cursor.accept("WHEN MATCHED")) {
      matchKind = MatchKind.MATCHED;
    } else if (cursor.accept("WHEN NOT MATCHED BY SOURCE")) {
      matchKind = MatchKind.NOT_MATCHED_BY_SOURCE;
    } else if (cursor.accept("WHEN NOT MATCHED")) {
      cursor.accept("BY TARGET");
      matchKind = MatchKind.NOT_MATCHED_BY_TARGET;
    } else {
      throw cursor.createSyntaxError("WHEN MATCHED or WHEN NOT MATCHED");
    }
    SqlFragment condition =
        cursor.accept("AND") ? cursor.readFragment("a condition", "THEN") : null;
    cursor.expect("THEN");
    if (cursor.accept("DO NOTHING")) {
      return new WhenClause(matchKind, condition, new DoNothing());
    }
    Action action =
        matchKind == MatchKind.NOT_MATCHED_BY_TARGET
            ? parseInsertAction()
            : parseUpdateOrDeleteAction(matchKind);
    return new WhenClause(matchKind, condition, action);
  }

  private Action parseInsertAction() {
    cursor.expect("INSERT");
    if (!cursor.isAt("(", "VALUES")) {
      return parseCopySourceRow();
    }
    List<String> columns = cursor.isAt("(") ? cursor.readColumnList() : List.of();
    cursor.expect("VALUES");
    return new InsertRow(columns, parseValueList());
  }

  private Action parseUpdateOrDeleteAction(MatchKind matchKind) {
    if (cursor.accept("DELETE")) {
      return new DeleteRow();
    }
    if (!cursor.accept("UPDATE")) {
      throw cursor.createSyntaxError("UPDATE, DELETE or DO NOTHING");
    }
    if (matchKind == MatchKind.MATCHED && (cursor.accept("SET *") || !cursor.isAt("SET"))) {
      return parseCopySourceRow();
    }
    cursor.expect("SET");
    return new UpdateRow(parseAssignments());
  }

  private Action parseCopySourceRow() {
    boolean byName = parseByName();
    cursor.accept("*");
    return new CopySourceRow(byName);
  }

  private Target parseTarget() {
    TableName table = cursor.readTableName();
    String alias = null;
    if (cursor.accept("AS")) {
      alias = cursor.readIdentifier("an alias");
    } else if (!cursor.isAt("SET", "USING", "WHERE", "RETURNING")) {
      alias = cursor.acceptIdentifier().orElse(null);
    }
    return new Target(table, alias, withClause);
  }

  private List<Assignment> parseAssignments() {
    return cursor.readList(this::parseAssignmentGroup).stream().flatMap(List::stream).toList();
  }

  /** Parses {@code a = 1} or {@code (a, b) = (1, 2)}. */
  private List<Assignment> parseAssignmentGroup() {
    if (!cursor.isAt("(")) {
      String column = cursor.readColumnName();
      cursor.expect("=");
      return List.of(
          new Assignment(
              column, cursor.readFragment("a value", ",", "FROM", "WHERE", "WHEN", "RETURNING")));
    }
    List<String> columns = cursor.readColumnList();
    cursor.expect("=");
    cursor.rejectUnsupported("assign each column separately or use UPDATE ... FROM", "( SELECT");
    List<SqlFragment> values = parseValueList();
    if (values.size() != columns.size()) {
      throw cursor.createSyntaxError("one value for each of the columns " + columns);
    }
    return IntStream.range(0, columns.size())
        .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
        .toList();
  }

  private @Nullable SqlFragment parseTableList(String keyword) {
    return cursor.accept(keyword) ? cursor.readFragment("a table", "WHERE", "RETURNING") : null;
  }

  private @Nullable SqlFragment parseWhere() {
    return cursor.accept("WHERE") ? cursor.readFragment("a condition", "RETURNING") : null;
  }
}
