package dev.lockstep.postgres.session;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.Cancellation;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the commands that return no rows. */
final class CommandRunner {
  private static final Set<Setting> VERSION_SELECTORS =
      Set.of(Setting.VERSION, Setting.MIN_VERSION, Setting.TAG, Setting.TIMESTAMP);

  private final Settings settings;
  private final TransactionBlock block;
  private final QueryRunner queries;
  private final NamedObjects objects;
  private final MessageWriter writer;
  private final WriteRunner writes;

  CommandRunner(
      Settings settings,
      TransactionBlock block,
      QueryRunner queries,
      WriteRunner writes,
      NamedObjects objects,
      MessageWriter writer) {
    this.settings = settings;
    this.block = block;
    this.queries = queries;
    this.writes = writes;
    this.objects = objects;
    this.writer = writer;
  }

  /** Runs {@code statement} and returns its command tag. */
  String runCommand(
      ParsedStatement statement, List<Parameter> parameters, Cancellation cancellation) {
    Command command = statement.getCommand();
    return switch (command) {
      case Command.Write write -> writes.runWrite(write, statement, parameters, cancellation);
      case Command.CopyOut copy -> "COPY " + copyOut(copy, statement, parameters, cancellation);
      case Command.DeclareCursor declare ->
          declareCursor(declare, statement, parameters, cancellation);
      case Command.Move(Command.Fetch fetch) ->
          "MOVE "
              + Stream.generate(queries.openCursorRows(fetch).reader())
                  .takeWhile(Objects::nonNull)
                  .count();
      case Command.CreateIndex(String query) -> {
        block.checkWritable();
        if (!block.skipsWrites()) {
          queries.describe(statement.parseNestedQuery(query), cancellation);
        }
        writer.sendNotice("no index is stored; use CLUSTER BY to speed up lookups");
        yield "CREATE INDEX";
      }
      default -> runSessionCommand(command, statement.getSelector());
    };
  }

  private String runSessionCommand(Command command, VersionSelector selector) {
    return switch (command) {
      case Command.Savepoint(String name) -> {
        block.addSavepoint(name);
        yield "SAVEPOINT";
      }
      case Command.ReleaseSavepoint(String name) -> {
        block.releaseSavepoint(name);
        yield "RELEASE";
      }
      case Command.RollbackToSavepoint(String name) -> {
        block.rollBackToSavepoint(name);
        yield "ROLLBACK";
      }
      case Command.CloseCursor close -> closeCursors(close.name());
      case Command.Unlisten _ -> "UNLISTEN";
      case Command.Begin begin -> beginTransaction(begin.isReadOnly(), selector);
      case Command.Commit _ -> endTransaction(block.getState() != TransactionBlock.State.FAILED);
      case Command.Rollback _ -> endTransaction(false);
      case Command.Assign assign -> {
        Setting setting = Setting.fromName(assign.name());
        if (assign.isLocal() && block.getState() == TransactionBlock.State.IDLE) {
          // Tools show no warnings, and their next query would read the latest version.
          if (VERSION_SELECTORS.contains(setting)) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.createError(
                "SET LOCAL %s has no effect by itself; send it in one string or transaction with the query",
                assign.name());
          }
          writer.sendWarning(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              "SET LOCAL can only be used in transaction blocks");
        }
        block.assignSetting(setting, assign.value(), assign.isLocal());
        yield "SET";
      }
      case Command.Reset reset -> {
        if (reset.name() == null) {
          // Pools send this after a query in one string, so the version may already be in use.
          settings.resetAllValues();
        } else {
          block.assignSetting(Setting.fromName(reset.name()), null, /* isLocal= */ false);
        }
        yield "RESET";
      }
      case Command.Deallocate deallocate -> deallocateStatements(deallocate.name());
      case Command.DiscardAll _ -> {
        if (block.isExplicit()) {
          throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
              "DISCARD ALL cannot run inside a transaction block");
        }
        settings.resetAllValues();
        settings.discardVersions();
        objects.removeAllStatements();
        yield "DISCARD ALL";
      }
      default -> throw new IllegalArgumentException("a portal runs " + command.getClass());
    };
  }

  private long copyOut(
      Command.CopyOut copy,
      ParsedStatement statement,
      List<Parameter> parameters,
      Cancellation cancellation) {
    Portal portal =
        new Portal(
            statement.parseNestedQuery(copy.query()),
            parameters,
            Formats.TEXT,
            writer,
            cancellation);
    try {
      return CopySender.sendRows(
          copy, portal.openNextRows(queries, Long.MAX_VALUE), settings.getTimeZone(), writer);
    } finally {
      portal.close();
    }
  }

  private String declareCursor(
      Command.DeclareCursor declare,
      ParsedStatement statement,
      List<Parameter> parameters,
      Cancellation cancellation) {
    if (block.getState() == TransactionBlock.State.IDLE) {
      throw SqlState.NO_ACTIVE_SQL_TRANSACTION.createError(
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    Portal portal =
        new Portal(
            statement.parseNestedQuery(declare.query()),
            parameters,
            Formats.TEXT,
            writer,
            cancellation);
    objects.addPortal(declare.name(), portal, declare.query().length());
    // The query starts now, so that it does not see the later writes of its transaction.
    portal.openNextRows(queries, 0);
    return "DECLARE CURSOR";
  }

  private String closeCursors(@Nullable String name) {
    if (name == null) {
      objects.removePortals(_ -> true);
      return "CLOSE CURSOR ALL";
    }
    objects.getPortal(name);
    objects.removePortal(name);
    return "CLOSE CURSOR";
  }

  private String beginTransaction(@Nullable Boolean isReadOnly, VersionSelector selector) {
    if (block.isExplicit()) {
      writer.sendWarning(
          SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    block.beginExplicit();
    block.recordSelector(selector);
    if (isReadOnly != null) {
      block.assignSetting(Setting.READ_ONLY, isReadOnly.toString(), /* isLocal= */ true);
    }
    return "BEGIN";
  }

  private String endTransaction(boolean commits) {
    if (!block.isExplicit()) {
      writer.sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    if (commits) {
      block.commit();
      return "COMMIT";
    }
    block.rollBack();
    return "ROLLBACK";
  }

  private String deallocateStatements(@Nullable String name) {
    if (name == null) {
      objects.removeAllStatements();
      return "DEALLOCATE ALL";
    }
    objects.getStatement(name);
    objects.removeStatement(name);
    return "DEALLOCATE";
  }
}
