package dev.lockstep.transaction.sql;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.DdlStatement.AddColumn;
import dev.lockstep.transaction.sql.DdlStatement.AlterTable;
import dev.lockstep.transaction.sql.DdlStatement.Alteration;
import dev.lockstep.transaction.sql.DdlStatement.ColumnDefinition;
import dev.lockstep.transaction.sql.DdlStatement.CreateMode;
import dev.lockstep.transaction.sql.DdlStatement.CreateSchema;
import dev.lockstep.transaction.sql.DdlStatement.CreateTable;
import dev.lockstep.transaction.sql.DdlStatement.CreateTableAs;
import dev.lockstep.transaction.sql.DdlStatement.CreateView;
import dev.lockstep.transaction.sql.DdlStatement.DropColumn;
import dev.lockstep.transaction.sql.DdlStatement.DropNotNull;
import dev.lockstep.transaction.sql.DdlStatement.DropSchema;
import dev.lockstep.transaction.sql.DdlStatement.DropTables;
import dev.lockstep.transaction.sql.DdlStatement.DropViews;
import dev.lockstep.transaction.sql.DdlStatement.RenameColumn;
import dev.lockstep.transaction.sql.DdlStatement.RenameTable;
import dev.lockstep.transaction.sql.DdlStatement.SetClustering;
import dev.lockstep.transaction.sql.DdlStatement.SetColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses one DDL statement. Every clause that Lockstep would not enforce is rejected. */
final class DdlParser {
  private static final String REPLACEMENT_ADVICE =
      "copy the rows into a new table; it has a PRIMARY KEY, LATEST BY, CLUSTER BY or TTL only if you define each again, also with CREATE OR REPLACE";

  private static final String CONSTRAINT_REMEDY =
      "the only constraints are PRIMARY KEY and NOT NULL";

  private final TokenCursor cursor;
  private List<String> primaryKey = List.of();
  private @Nullable String latestBy;

  DdlParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  Statement parseStatement(StatementKind kind) {
    return switch (kind) {
      case CREATE_POLICY -> PolicyStatements.parseCreate(cursor);
      case DROP_POLICY -> PolicyStatements.parseDrop(cursor);
      case CREATE_BRANCH -> BranchParser.parseCreate(cursor);
      case DROP_BRANCH -> BranchParser.parseDrop(cursor);
      case PUBLISH_BRANCH -> BranchParser.parsePublish(cursor);
      case REVERT_VERSION -> BranchParser.parseRevert(cursor);
      case CREATE_SCHEMA -> parseCreateSchema();
      case DROP_SCHEMA -> parseDropSchema();
      case CREATE_TABLE -> parseCreateTable();
      case ALTER_TABLE -> parseAlterTable();
      case CREATE_VIEW -> parseCreateView(/* isMaterialized= */ false);
      case CREATE_MATERIALIZED_VIEW -> parseCreateView(/* isMaterialized= */ true);
      case DROP_TABLE, DROP_VIEW, DROP_MATERIALIZED_VIEW -> parseDropRelations(kind);
      default -> throw rejectStatement();
    };
  }

  private RuntimeException rejectStatement() {
    cursor.rejectUnsupported("drop and create it in one commit", "ALTER POLICY");
    cursor.rejectUnsupported(
        "use CLUSTER BY to speed up lookups", "CREATE INDEX", "CREATE UNIQUE INDEX");
    cursor.rejectUnsupported("create an ordinary table", "CREATE TEMP", "CREATE TEMPORARY");
    cursor.rejectUnsupported(
        "a materialized view is exact at every version", "REFRESH MATERIALIZED VIEW");
    cursor.rejectUnsupported(
        "drop and create it again", "ALTER VIEW", "ALTER MATERIALIZED VIEW", "ALTER SCHEMA");
    return cursor.createSyntaxError(
        "INSERT, UPDATE, DELETE, MERGE, TRUNCATE, ALTER TABLE, or CREATE or DROP of a SCHEMA,"
            + " TABLE or VIEW");
  }

  private Statement parseCreateSchema() {
    cursor.expect("CREATE SCHEMA");
    boolean ifNotExists = cursor.accept("IF NOT EXISTS");
    String dataset = cursor.readDatasetName();
    return cursor.accept("CLONE")
        ? new CloneStatement.CloneSchema(
            dataset, ifNotExists, cursor.readDatasetName(), parseCloneSelector())
        : new CreateSchema(dataset, ifNotExists);
  }

  private @Nullable VersionSelector parseCloneSelector() {
    if (cursor.accept("AT VERSION")) {
      return new VersionSelector.Exact(
          cursor
              .acceptToken(Token.Kind.NUMBER)
              .map(token -> Longs.tryParse(token.text()))
              .orElseThrow(() -> cursor.createSyntaxError("a version")));
    }
    return cursor.accept("AT TAG")
        ? new VersionSelector.Tagged(
            cursor.readIdentifier("a tag, in double quotes if it is not a word"))
        : null;
  }

  private DropSchema parseDropSchema() {
    cursor.expect("DROP SCHEMA");
    boolean ifExists = cursor.accept("IF EXISTS");
    String dataset = cursor.readDatasetName();
    return new DropSchema(
        dataset, ifExists, !cursor.accept("RESTRICT") && cursor.accept("CASCADE"));
  }

  private DdlStatement parseDropRelations(StatementKind kind) {
    cursor.expect(kind.getKeywords());
    boolean ifExists = cursor.accept("IF EXISTS");
    List<TableName> names = cursor.readList(cursor::readTableName);
    cursor.rejectUnsupported("views are bound when read, so drop them by name", "CASCADE");
    boolean isMaterialized = kind == StatementKind.DROP_MATERIALIZED_VIEW;
    return kind == StatementKind.DROP_TABLE
        ? new DropTables(names, ifExists)
        : new DropViews(
            names, ifExists, isMaterialized, isMaterialized && cursor.accept("WITH ARCHIVE"));
  }

  private CreateMode parseCreateMode(String objectKeyword) {
    cursor.expect("CREATE");
    boolean orReplace = cursor.accept("OR REPLACE");
    cursor.expect(objectKeyword);
    if (orReplace) {
      return CreateMode.OR_REPLACE;
    }
    return cursor.accept("IF NOT EXISTS") ? CreateMode.IF_NOT_EXISTS : CreateMode.FAIL_IF_EXISTS;
  }

  private CreateView parseCreateView(boolean isMaterialized) {
    CreateMode mode = parseCreateMode(isMaterialized ? "MATERIALIZED VIEW" : "VIEW");
    TableName view = cursor.readTableName();
    List<String> columnNames = cursor.isAt("(") ? cursor.readColumnList() : List.of();
    DdlStatement.SetTtl ttl =
        isMaterialized && cursor.accept("TTL") ? PropertyParser.parseTtl(cursor) : null;
    List<Integer> maxLengths = parseMaxLengths();
    String template =
        cursor.accept("POSTGRESQL TEMPLATE") ? cursor.readIdentifier("a template") : "";
    boolean isTranslated = cursor.accept("POSTGRESQL TYPES");
    cursor.expect("AS");
    SqlFragment query =
        isMaterialized ? parseQueryBeforeDataClause() : cursor.readFragment("a query");
    cursor.rejectUnsupported("a materialized view is exact from its creation", "WITH NO DATA");
    cursor.accept("WITH DATA");
    return new CreateView(
        view, mode, columnNames, maxLengths, template, isTranslated, query, isMaterialized, ttl);
  }

  private SqlFragment parseQueryBeforeDataClause() {
    int start = cursor.getPosition();
    cursor.accept("WITH"); // The query's first CTE may be named data.
    cursor.readFragment("a query", "WITH DATA", "WITH NO DATA");
    return cursor.getFragmentSince(start);
  }

  private List<Integer> parseMaxLengths() {
    return cursor.accept("POSTGRESQL LENGTHS")
        ? cursor.readParenthesizedList(this::readLength)
        : List.of();
  }

  private Statement parseCreateTable() {
    CreateMode mode = parseCreateMode("TABLE");
    TableName table = cursor.readTableName();
    if (cursor.accept("CLONE")) {
      return new CloneStatement.CloneTable(
          table, mode, cursor.readTableName(), parseCloneSelector());
    }
    List<String> columnNames = cursor.parseOrBacktrack(this::parseUntypedColumns).orElse(List.of());
    if (columnNames.isEmpty() && cursor.isAt("(")) {
      List<ColumnDefinition> columns = new ArrayList<>();
      cursor.readParenthesizedList(this::parseTableElement).forEach(c -> c.ifPresent(columns::add));
      List<String> clustering = parseTableOptions();
      cursor.rejectUnsupported("omit the column types and cast in the query", "AS");
      return new CreateTable(table, mode, columns, primaryKey, clustering, latestBy);
    }
    List<String> clustering = parseTableOptions();
    List<Integer> maxLengths = parseMaxLengths();
    if (!cursor.accept("AS")) {
      throw cursor.createSyntaxError("a list of columns with types, or AS and a query");
    }
    SqlFragment query = parseQueryBeforeDataClause();
    boolean withData = cursor.accept("WITH DATA") || !cursor.accept("WITH NO DATA");
    return new CreateTableAs(
        table, mode, columnNames, maxLengths, primaryKey, clustering, latestBy, query, withData);
  }

  private Optional<List<String>> parseUntypedColumns() {
    if (!cursor.accept("(")) {
      return Optional.empty();
    }
    List<String> names = cursor.readList(cursor::readColumnName);
    return cursor.accept(")") ? Optional.of(names) : Optional.empty();
  }

  /** Parses the clauses after the column list and returns the clustering columns. */
  private List<String> parseTableOptions() {
    if (cursor.accept("PRIMARY KEY")) {
      setPrimaryKey(cursor.readColumnList());
    }
    cursor.rejectUnsupported(
        "use CLUSTER BY (columns)", "PARTITION BY", "PARTITIONED BY", "SORTED BY", "ORDER BY");
    parseLatestBy();
    List<String> clustering = cursor.accept("CLUSTER BY") ? cursor.readColumnList() : List.of();
    parseLatestBy();
    cursor.rejectUnsupported("use ALTER TABLE ... SET TTL", "TTL");
    cursor.rejectUnsupported("use ALTER TABLE ... SET MAX FUTURE", "MAX FUTURE");
    return clustering;
  }

  private void parseLatestBy() {
    if (latestBy == null && cursor.accept("LATEST BY")) {
      cursor.expect("(");
      latestBy = cursor.readColumnName();
      cursor.expect(")");
    }
  }

  /** Returns nothing for a table constraint. */
  private Optional<ColumnDefinition> parseTableElement() {
    boolean isConstraint = skipConstraintName();
    cursor.rejectUnsupported(CONSTRAINT_REMEDY, "UNIQUE", "CHECK", "FOREIGN KEY");
    cursor.rejectUnsupported("use CREATE TABLE ... AS ... WITH NO DATA", "LIKE");
    if (!isConstraint && !cursor.isAt("PRIMARY KEY")) {
      return Optional.of(parseColumnDefinition());
    }
    cursor.expect("PRIMARY KEY");
    setPrimaryKey(cursor.readColumnList());
    return Optional.empty();
  }

  private ColumnDefinition parseColumnDefinition() {
    ColumnDefinition column =
        new ColumnDefinition(
            cursor.readColumnName(), TypeParser.parseType(cursor), true, parseMaxLength());
    while (true) {
      skipConstraintName();
      if (cursor.accept("PRIMARY KEY")) {
        setPrimaryKey(List.of(column.name()));
      } else if (cursor.accept("NOT NULL")) {
        column = new ColumnDefinition(column.name(), column.type(), false, column.maxLength());
      } else if (!cursor.accept("NULL") && !cursor.accept("DEFAULT NULL")) {
        cursor.rejectUnsupported(CONSTRAINT_REMEDY, "UNIQUE", "CHECK", "REFERENCES");
        cursor.rejectUnsupported(
            "omitted columns are NULL, so write the value", "DEFAULT", "GENERATED", "AS");
        cursor.rejectUnsupported("strings compare by code point", "COLLATE");
        return column;
      }
    }
  }

  /**
   * DuckDB ignores the n of {@code VARCHAR(n)}, so a translation from PostgreSQL has this clause.
   */
  private int parseMaxLength() {
    return cursor.accept("POSTGRESQL LENGTH") ? readLength() : 0;
  }

  private int readLength() {
    return cursor
        .acceptToken(Token.Kind.NUMBER)
        .map(token -> Ints.tryParse(token.text()))
        .orElseThrow(() -> cursor.createSyntaxError("a length"));
  }

  private boolean skipConstraintName() {
    return cursor.accept("CONSTRAINT") && cursor.acceptIdentifier().isPresent();
  }

  private void setPrimaryKey(List<String> columns) {
    if (!primaryKey.isEmpty()) {
      throw cursor.createSyntaxError("one primary key; use PRIMARY KEY (a, b) for several columns");
    }
    primaryKey = columns;
  }

  private DdlStatement parseAlterTable() {
    cursor.expect("ALTER TABLE");
    boolean ifExists = cursor.accept("IF EXISTS");
    TableName table = cursor.readTableName();
    if (!cursor.accept("RENAME TO")) {
      return new AlterTable(table, ifExists, cursor.readList(this::parseAlteration));
    }
    String firstPart = cursor.readIdentifier("a table name");
    TableName newName =
        cursor.accept(".")
            ? new TableName(firstPart, cursor.readIdentifier("a table name"))
            : new TableName(table.dataset(), firstPart);
    return new RenameTable(table, ifExists, newName);
  }

  private Alteration parseAlteration() {
    cursor.rejectUnsupported(
        "policies always govern tokens with claims, and no others",
        "ENABLE ROW LEVEL SECURITY",
        "DISABLE ROW LEVEL SECURITY",
        "FORCE ROW LEVEL SECURITY");
    cursor.rejectUnsupported(
        "constraints are fixed when the table is created",
        "ADD CONSTRAINT",
        "ADD PRIMARY KEY",
        "ADD UNIQUE",
        "ADD CHECK",
        "ADD FOREIGN KEY",
        "DROP CONSTRAINT");
    cursor.rejectUnsupported(
        "it is fixed when the table is created, so " + REPLACEMENT_ADVICE,
        "LATEST BY",
        "SET LATEST BY",
        "DROP LATEST BY");
    if (cursor.accept("SET TTL")) {
      return PropertyParser.parseTtl(cursor);
    }
    if (cursor.accept("SET MAX FUTURE")) {
      return new DdlStatement.SetMaxFuture(PropertyParser.parseMaxFuture(cursor));
    }
    if (cursor.accept("DROP MAX FUTURE")) {
      return new DdlStatement.SetMaxFuture(null);
    }
    if (cursor.accept("DROP TTL")) {
      return new DdlStatement.DropTtl();
    }
    if (cursor.accept("CLUSTER BY")) {
      return new SetClustering(cursor.readColumnList());
    }
    if (acceptColumnAction("ADD")) {
      boolean ifNotExists = cursor.accept("IF NOT EXISTS");
      List<String> path = readFieldPath();
      ColumnDefinition column = parseColumnDefinition();
      if (!primaryKey.isEmpty()) {
        throw cursor.createSyntaxError("an added column without PRIMARY KEY");
      }
      return applyPath(path, new AddColumn(column, ifNotExists));
    }
    if (acceptColumnAction("DROP")) {
      boolean ifExists = cursor.accept("IF EXISTS");
      return applyPath(readFieldPath(), new DropColumn(cursor.readColumnName(), ifExists));
    }
    if (acceptColumnAction("RENAME")) {
      List<String> path = readFieldPath();
      String column = cursor.readColumnName();
      cursor.expect("TO");
      return applyPath(path, new RenameColumn(column, cursor.readColumnName()));
    }
    if (acceptColumnAction("ALTER")) {
      return applyPath(readFieldPath(), parseColumnAlteration(cursor.readColumnName()));
    }
    throw cursor.createSyntaxError(
        "ADD, DROP, RENAME, ALTER, SET TTL, SET MAX FUTURE or CLUSTER BY");
  }

  private boolean acceptColumnAction(String keyword) {
    return cursor.accept(keyword + " COLUMN") || cursor.accept(keyword);
  }

  /** Reads the names before the last one of a path such as {@code gps.lat}. */
  private List<String> readFieldPath() {
    List<String> path = new ArrayList<>();
    while (cursor.isAtQualifier()) {
      path.add(cursor.readColumnName());
      cursor.expect(".");
    }
    return path;
  }

  private static Alteration applyPath(List<String> path, Alteration alteration) {
    return path.isEmpty() ? alteration : new DdlStatement.AlterField(path, alteration);
  }

  private Alteration parseColumnAlteration(String column) {
    if (cursor.accept("DROP NOT NULL")) {
      return new DropNotNull(column);
    }
    cursor.rejectUnsupported("the default of every column is NULL", "SET DEFAULT");
    cursor.rejectUnsupported(
        "existing rows are not checked, so " + REPLACEMENT_ADVICE, "SET NOT NULL");
    cursor.accept("SET DATA");
    cursor.expect("TYPE");
    SetColumnType alteration =
        new SetColumnType(column, TypeParser.parseType(cursor), parseMaxLength());
    cursor.rejectUnsupported("text has no collations", "COLLATE");
    cursor.rejectUnsupported(
        "convert the values in one transaction with ADD COLUMN, UPDATE, DROP COLUMN and RENAME COLUMN",
        "USING");
    return alteration;
  }
}
