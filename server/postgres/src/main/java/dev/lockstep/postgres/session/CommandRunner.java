package dev.lockstep.postgres.session;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.LockstepException;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.CommitResult;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RequestFingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the commands that return no rows. */
final class CommandRunner {
  private static final Pattern WITH_NO_DATA = Pattern.compile("(?i)\\bWITH\\s+NO\\s+DATA[\\s;]*$");

  private final NodeServices services;
  private final Principal principal;
  private final Settings settings;
  private final TransactionBlock block;
  private final QueryRunner queries;
  private final NamedObjects objects;
  private final MessageWriter writer;
  private final CopyReceiver copyReceiver;

  CommandRunner(
      NodeServices services,
      Principal principal,
      Settings settings,
      TransactionBlock block,
      QueryRunner queries,
      NamedObjects objects,
      MessageReader reader,
      MessageWriter writer) {
    this.services = services;
    this.principal = principal;
    this.settings = settings;
    this.block = block;
    this.queries = queries;
    this.objects = objects;
    this.writer = writer;
    this.copyReceiver = new CopyReceiver(services, principal, block, reader, writer);
  }

  /** Runs {@code statement} and returns its command tag. */
  String runCommand(
      ParsedStatement statement, List<@Nullable Object> parameters, Cancellation cancellation) {
    Command command = statement.getCommand();
    return switch (command) {
      case Command.Write write -> runWrite(write, statement, parameters, cancellation);
      case Command.Copy copy -> {
        block.checkWritable();
        block.openTransaction(statement.getSelector());
        yield "COPY "
            + runRegistered(
                statement,
                cancellation,
                () -> copyReceiver.copyRows(copy, queries.openContext(cancellation), settings));
      }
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
        queries.describe(statement.parseNestedQuery(query), cancellation);
        writer.sendNotice("no index is stored; use CLUSTER BY to speed up lookups");
        yield "CREATE INDEX";
      }
      default -> runSessionCommand(command);
    };
  }

  private String runSessionCommand(Command command) {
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
      case Command.Begin begin -> beginTransaction(begin.isReadOnly());
      case Command.Commit _ -> endTransaction(block.getState() != TransactionBlock.State.FAILED);
      case Command.Rollback _ -> endTransaction(false);
      case Command.Assign assign -> {
        if (assign.isLocal() && block.getState() == TransactionBlock.State.IDLE) {
          writer.sendWarning(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              "SET LOCAL can only be used in transaction blocks");
        }
        assignSetting(Setting.fromName(assign.name()), assign.value(), assign.isLocal());
        yield "SET";
      }
      case Command.Reset reset -> {
        if (reset.name() == null) {
          resetAllSettings();
        } else {
          assignSetting(Setting.fromName(reset.name()), null, /* isLocal= */ false);
        }
        yield "RESET";
      }
      case Command.Deallocate deallocate -> deallocateStatements(deallocate.name());
      case Command.DiscardAll _ -> {
        if (block.isExplicit()) {
          throw SqlState.ACTIVE_SQL_TRANSACTION.createError(
              "DISCARD ALL cannot run inside a transaction block");
        }
        resetAllSettings();
        objects.removeAllStatements();
        yield "DISCARD ALL";
      }
      default -> throw new IllegalArgumentException("a portal runs " + command.getClass());
    };
  }

  private long copyOut(
      Command.CopyOut copy,
      ParsedStatement statement,
      List<@Nullable Object> parameters,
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
      List<@Nullable Object> parameters,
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

  private String runWrite(
      Command.Write write,
      ParsedStatement statement,
      List<@Nullable Object> parameters,
      Cancellation cancellation) {
    block.checkWritable();
    if (block.hasSnapshotReads()) {
      block.beginImplicit();
    }
    Operation operation =
        new Operation.Sql(
            write.sql(),
            new ArrayList<>(parameters),
            new Operation.SqlOptions(
                settings.getDefaultDataset(),
                true,
                queries.createTranslator(statement, parameters)));
    OptionalLong rowCount =
        runRegistered(
            statement,
            cancellation,
            () -> applyOperation(operation, statement.getSelector(), cancellation));
    return switch (write.kind()) {
      case INSERT -> "INSERT 0 " + rowCount.orElse(0);
      case UPDATE, DELETE, MERGE -> write.kind().getKeywords() + " " + rowCount.orElse(0);
      case TRUNCATE -> "TRUNCATE TABLE";
      case CREATE_TABLE ->
          WITH_NO_DATA.matcher(statement.getSql()).find()
              ? "CREATE TABLE AS"
              : rowCount.isPresent() ? "SELECT " + rowCount.getAsLong() : "CREATE TABLE";
      default -> write.kind().getKeywords();
    };
  }

  private <T> T runRegistered(
      ParsedStatement statement, Cancellation cancellation, Supplier<T> write) {
    return services
        .statements()
        .runWrite(
            queries.createCaller(cancellation),
            List.of(statement.getSql()),
            settings.getStatementTimeout(),
            write);
  }

  private OptionalLong applyOperation(
      Operation operation, VersionSelector selector, Cancellation cancellation) {
    try (var _ = services.scheduler().admitCommit(cancellation)) {
      if (block.getState() == TransactionBlock.State.IDLE) {
        return commitOperation(operation, settings.mergeSelector(selector), cancellation);
      }
      block.openTransaction(selector);
      return block.applyOperation(operation, cancellation);
    }
  }

  /** The client has seen no result of a lone statement, so a conflict simply executes it again. */
  private OptionalLong commitOperation(
      Operation operation, VersionSelector selector, Cancellation cancellation) {
    String key =
        settings.findValue(Setting.IDEMPOTENCY_KEY).orElse("statement-" + UUID.randomUUID());
    CommitResult result =
        selector instanceof VersionSelector.Latest || selector instanceof VersionSelector.AtLeast
            ? commitRequest(
                createRequest(key, BaseVersion.LATEST, List.of(operation)), cancellation)
            : commitOnVersion(key, operation, selector, cancellation);
    settings.recordVersion(Setting.COMMITTED_VERSION, result.version());
    if (result.replayed()) {
      writer.sendNotice(
          "the statement has already committed as version %d with idempotency key '%s'"
              .formatted(result.version(), key));
      return OptionalLong.empty();
    }
    return result.rowCounts().getFirst();
  }

  /** Compares only the writes of a retry, because a tag can be deleted or moved in between. */
  private CommitResult commitOnVersion(
      String key, Operation operation, VersionSelector selector, Cancellation cancellation) {
    Fingerprint fingerprint = RequestFingerprints.computeForWrites(List.of(operation));
    CommitRequest request;
    try {
      BaseVersion base = BaseVersion.of(services.snapshots().resolveVersion(selector));
      request = createRequest(key, base, List.of(operation));
    } catch (LockstepException e) {
      if (e.getCode().isRetryable()
          || !(services.commits().getCommitter().findOutcome(key) instanceof KeyState.Finished)) {
        throw e;
      }
      // A request without operations can only replay.
      request = createRequest(key, BaseVersion.LATEST, List.of());
    }
    try {
      return commitRequest(request.withWritesFingerprint(fingerprint), cancellation);
    } catch (KeyReusedException _) {
      // An outcome of format 1 has the fingerprint of the whole request.
      return commitRequest(request, cancellation);
    }
  }

  private CommitRequest createRequest(String key, BaseVersion base, List<Operation> operations) {
    return new CommitRequest(
        key,
        base,
        settings.getValue(Setting.COMMIT_MESSAGE),
        operations,
        List.of(),
        principal.getDatasetRights(),
        null);
  }

  private CommitResult commitRequest(CommitRequest request, Cancellation cancellation) {
    return services.transactions().commit(request, ClientConnection.ALWAYS_OPEN, cancellation);
  }

  private String beginTransaction(@Nullable Boolean isReadOnly) {
    if (block.isExplicit()) {
      writer.sendWarning(
          SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    block.beginExplicit();
    if (isReadOnly != null) {
      settings.assignValue(Setting.READ_ONLY, isReadOnly.toString(), /* isLocal= */ true);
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

  /**
   * Pools send this after a query in one string, so the transaction may already have its version.
   */
  private void resetAllSettings() {
    settings
        .listAssignedSettings()
        .forEach(setting -> settings.assignValue(setting, null, /* isLocal= */ false));
  }

  private void assignSetting(Setting setting, @Nullable String value, boolean isLocal) {
    block.checkAssignable(setting);
    settings.assignValue(setting, value, isLocal);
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
