package dev.lockstep.transaction.sql;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement that changes rows. An empty column list stands for all columns of the table. */
public sealed interface DmlStatement extends Statement {
  /**
   * The table that a statement changes, and the names that its expressions see.
   *
   * @param alias the name that qualifies the table's columns, if the statement gives one
   * @param withClause the statement's WITH clause, including the keyword
   */
  record Target(TableName table, @Nullable String alias, @Nullable SqlFragment withClause) {
    public String getVisibleName() {
      return alias == null ? table.name() : alias;
    }
  }

  record Assignment(String column, SqlFragment value) {}

  record Insert(
      Target target, List<String> columns, InsertSource source, @Nullable OnConflict onConflict)
      implements DmlStatement {}

  record Update(
      Target target,
      List<Assignment> assignments,
      @Nullable SqlFragment from,
      @Nullable SqlFragment where)
      implements DmlStatement {}

  record Delete(Target target, @Nullable SqlFragment using, @Nullable SqlFragment where)
      implements DmlStatement {}

  record Truncate(List<TableName> tables) implements DmlStatement {}

  /**
   * MERGE.
   *
   * @param source a FROM item, including its alias
   * @param sourceAlias the name that qualifies the source's columns
   * @param condition the ON condition, or null for {@code USING (usingColumns)}
   */
  record Merge(
      Target target,
      SqlFragment source,
      String sourceAlias,
      @Nullable SqlFragment condition,
      List<String> usingColumns,
      List<WhenClause> clauses)
      implements DmlStatement {
    /** Returns the source's name if it is written as {@code dataset.table}, without an alias. */
    public Optional<TableName> findSourceTable() {
      List<Token> tokens = source.tokens();
      return tokens.size() == 3 && tokens.get(1).matches(".")
          ? Optional.of(new TableName(tokens.getFirst().getUnquotedText(), sourceAlias))
          : Optional.empty();
    }

    /** Returns whether only a dataset can distinguish the source's name from the target's. */
    public boolean hasDuplicateName() {
      return Ascii.equalsIgnoreCase(sourceAlias, target.getVisibleName());
    }
  }

  /** The rows of an INSERT. */
  sealed interface InsertSource {
    default List<SqlFragment> listFragments() {
      return switch (this) {
        case ValuesSource(var rows) -> rows.stream().flatMap(List::stream).toList();
        case QuerySource source -> List.of(source.query());
      };
    }
  }

  record ValuesSource(List<List<SqlFragment>> rows) implements InsertSource {}

  record QuerySource(SqlFragment query, boolean byName) implements InsertSource {}

  /**
   * What INSERT does with a row whose key exists.
   *
   * @param keyColumns the conflict target, or empty if the statement names none
   * @param where the condition of {@code DO UPDATE}
   */
  record OnConflict(List<String> keyColumns, Action action, @Nullable SqlFragment where) {}

  record WhenClause(MatchKind matchKind, @Nullable SqlFragment condition, Action action) {}

  /** Which sides of a MERGE join have a row. */
  enum MatchKind {
    MATCHED,
    NOT_MATCHED_BY_TARGET,
    NOT_MATCHED_BY_SOURCE
  }

  /** The effect of a WHEN or ON CONFLICT clause on one row. */
  sealed interface Action {
    /** Returns the {@code condition} of the clause, if any, and the values of this action. */
    default List<SqlFragment> listFragments(@Nullable SqlFragment condition) {
      Stream<SqlFragment> values =
          switch (this) {
            case UpdateRow(var assignments) -> assignments.stream().map(Assignment::value);
            case InsertRow row -> row.values().stream();
            case CopySourceRow _, DeleteRow _, DoNothing _ -> Stream.empty();
          };
      return Stream.concat(Stream.ofNullable(condition), values).toList();
    }
  }

  record UpdateRow(List<Assignment> assignments) implements Action {}

  record InsertRow(List<String> columns, List<SqlFragment> values) implements Action {}

  /** Updates or inserts a row with the values of the source row. */
  record CopySourceRow(boolean byName) implements Action {}

  record DeleteRow() implements Action {}

  record DoNothing() implements Action {}
}
