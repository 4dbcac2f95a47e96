package dev.lockstep.transaction.sql;

/** What a statement does, as far as its leading keywords tell. */
public enum StatementKind {
  /** Only whitespace and comments. */
  EMPTY,
  /** SELECT and the other statements for the query engine, such as SHOW and DESCRIBE. */
  QUERY,
  /** BEGIN or START TRANSACTION. */
  BEGIN,
  /** COMMIT or END. */
  COMMIT,
  /** ROLLBACK or ABORT of a whole transaction. */
  ROLLBACK,
  /** SET, RESET, DISCARD or DEALLOCATE, which only a protocol endpoint can interpret. */
  SESSION,
  INSERT,
  UPDATE,
  DELETE,
  MERGE,
  TRUNCATE,
  CREATE_SCHEMA,
  DROP_SCHEMA,
  CREATE_TABLE,
  ALTER_TABLE,
  DROP_TABLE,
  CREATE_VIEW,
  DROP_VIEW,
  CREATE_MATERIALIZED_VIEW,
  DROP_MATERIALIZED_VIEW,
  CREATE_POLICY,
  DROP_POLICY,
  CREATE_BRANCH,
  DROP_BRANCH,
  PUBLISH_BRANCH,
  REVERT_VERSION,

  /** Anything else, savepoints included. */
  UNSUPPORTED;

  /** Returns whether the statement is DML or DDL, which runs as an operation of a commit. */
  public boolean isWrite() {
    return switch (this) {
      case EMPTY, QUERY, BEGIN, COMMIT, ROLLBACK, SESSION, UNSUPPORTED -> false;
      case INSERT, UPDATE, DELETE, MERGE, TRUNCATE -> true;
      case CREATE_SCHEMA, DROP_SCHEMA, CREATE_VIEW, DROP_VIEW -> true;
      case CREATE_MATERIALIZED_VIEW, DROP_MATERIALIZED_VIEW -> true;
      case CREATE_TABLE, ALTER_TABLE, DROP_TABLE -> true;
      case CREATE_POLICY, DROP_POLICY -> true;
      case CREATE_BRANCH, DROP_BRANCH, PUBLISH_BRANCH, REVERT_VERSION -> true;
    };
  }

  /** Returns whether the statement names its branch, so that the session's branch is irrelevant. */
  public boolean managesBranch() {
    return this == CREATE_BRANCH || this == DROP_BRANCH || this == PUBLISH_BRANCH;
  }

  /** Returns the leading keywords, such as {@code CREATE TABLE}. */
  public String getKeywords() {
    return name().replace('_', ' ');
  }
}
