package dev.lockstep.sql.postgres;

import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** What a translation needs from the session and the engine. */
public interface Environment {
  ZoneId getTimeZone();

  /** Returns the start of the statement, if it is later than that of its transaction. */
  Optional<Instant> findStatementTime();

  List<String> getSearchPath();

  /** Finds a dataset, table or view by its qualified {@code name}, and returns its own spelling. */
  Optional<String> findStoredName(List<String> name);

  /** Returns whether the existing relation {@code name} is a table, and not a view. */
  boolean isTable(List<String> name);

  /** Returns whether the existing relation {@code name} is a table with a primary key. */
  boolean hasPrimaryKey(List<String> name);

  /** Returns the n of the {@code varchar(n)} column at {@code index} of a table or view, or 0. */
  int getMaxLength(List<String> name, int index);

  /** Returns the columns of the table or view with the qualified {@code name}, or throws. */
  List<Column> describeRelation(List<String> name);

  /** Returns the template of {@code name}, if that is a readable view and has one. */
  Optional<ViewTemplate> findViewTemplate(List<String> name);

  /** Returns the text as which the engine stores {@code template}. */
  String encodeViewTemplate(ViewTemplate template);

  /** Like {@link #describeRelation}, for a table that the session needs only the right to write. */
  List<Column> describeTarget(List<String> name);

  /** Records that the translation depends on the complete column list of the table {@code name}. */
  void recordSchemaRead(List<String> name);

  /** Binds a query in DuckDB's dialect and returns its columns, or throws. */
  List<Column> describeQuery(String sql);

  /** Reads {@code text} as PostgreSQL's input for {@code type}, and returns a DuckDB constant. */
  Expression parseLiteral(String text, SqlType type);

  IntervalValue parseInterval(String text);

  /**
   * Returns a readable view, other than {@code ignoredNames}, that reads the relation {@code name}
   * and names {@code column}.
   */
  Optional<String> findDependentView(
      List<String> name, Optional<String> column, List<List<String>> ignoredNames);

  /** Evaluates {@code lookup}, a constant call of a catalog macro. */
  int evaluateOid(String lookup);

  /** Reserves heap until the translation ends, or throws. */
  void reserveMemory(long byteCount);

  /** Lets other work run, and throws if the statement must stop. It is cheap. */
  void runCheckpoint();
}
