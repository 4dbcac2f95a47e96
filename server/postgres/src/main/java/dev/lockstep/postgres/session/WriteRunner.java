package dev.lockstep.postgres.session;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.sql.postgres.SessionInput;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.CommitResult;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RequestFingerprints;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.dml.RowOutcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs DDL, DML and COPY FROM, in the session's transaction or as a commit of their own. */
record WriteRunner(
    NodeServices services,
    Principal principal,
    Settings settings,
    TransactionBlock block,
    QueryRunner queries,
    CopyReceiver copyReceiver,
    MessageWriter writer) {
  private static final Pattern WITH_NO_DATA = Pattern.compile("(?i)\\bWITH\\s+NO\\s+DATA[\\s;]*$");

  /** See {@link CopyReceiver#copyRows}. */
  long runCopy(Command.Copy copy, Portal portal, Runnable dataListener) {
    portal.markRun();
    block.checkWritable();
    ParsedStatement statement = portal.getStatement();
    Cancellation cancellation = portal.getCancellation();
    return runRegistered(
        statement,
        cancellation,
        () -> copyReceiver.copyRows(copy, statement.getSelector(), dataListener, cancellation));
  }

  /** Returns the command tag. */
  String runWrite(
      Command.Write command,
      ParsedStatement statement,
      List<Parameter> parameters,
      Cancellation cancellation) {
    block.checkWritable();
    if (command.kind().managesBranch()) {
      principal.grants().checkWriteAny();
    }
    OptionalLong rowCount =
        runRegistered(
            statement,
            cancellation,
            () -> {
              try (var _ = services.scheduler().admitCommit(cancellation)) {
                return applyStatement(statement, parameters, cancellation);
              }
            });
    if (command.kind().getKeywords().matches("(CREATE|ALTER|DROP) TABLE")) {
      queries.discardDescriptionAfterDdl(statement.getSql());
    }
    return switch (command.kind()) {
      case INSERT -> "INSERT 0 " + rowCount.orElse(0);
      case UPDATE, DELETE, MERGE, PUBLISH_BRANCH, REVERT_VERSION ->
          command.kind().getKeywords() + " " + rowCount.orElse(0);
      case TRUNCATE -> "TRUNCATE TABLE";
      case CREATE_TABLE ->
          WITH_NO_DATA.matcher(statement.getSql()).find()
              ? "CREATE TABLE AS"
              : rowCount.isPresent() ? "SELECT " + rowCount.getAsLong() : "CREATE TABLE";
      default -> command.kind().getKeywords();
    };
  }

  /** See {@link BatchExecutor#applyRows}. Requires {@link TransactionBlock#canCombineWrites}. */
  BitSet runBatch(InsertTemplate template, List<List<Parameter>> rows, Cancellation cancellation) {
    block.checkWritable();
    ParsedStatement statement = template.statement();
    try (var _ =
        runRegistered(
            statement, cancellation, () -> services.scheduler().admitCommit(cancellation))) {
      Transaction transaction =
          runRegistered(
              statement,
              cancellation,
              () -> {
                block.prepareWrite(statement.getSelector());
                return block.openTransaction();
              });
      return new BatchExecutor(this, template, transaction, cancellation).applyRows(rows);
    }
  }

  /** Runs {@code write} as one listed statement, with its own {@code statement_timeout}. */
  <T> T runRegistered(ParsedStatement statement, Cancellation cancellation, Supplier<T> write) {
    return services
        .statements()
        .runWrite(
            queries.createCaller(cancellation),
            List.of(statement.getSql()),
            settings.getStatementTimeout(),
            write);
  }

  Dialect.Statement bindStatement(ParsedStatement statement, List<Parameter> parameters) {
    return queries.createStatement(statement.getSql(), statement.bindParameters(parameters));
  }

  /** {@code inputs} receives the settings that the translation of the write uses. */
  Operation createOperation(
      ParsedStatement statement,
      List<Parameter> parameters,
      Set<SessionInput> inputs,
      @Nullable Consumer<RowOutcome> outcomeListener) {
    List<@Nullable Object> values = new ArrayList<>();
    parameters.forEach(parameter -> values.add(Parameter.replaceLongNumbers(parameter.value())));
    return new Operation.Sql(
        ((Command.Write) statement.getCommand()).sql(),
        new ArrayList<>(values),
        new Operation.SqlOptions(
            settings.getDefaultDataset(),
            true,
            queries.createTranslator(bindStatement(statement, parameters), inputs),
            outcomeListener));
  }

  private OptionalLong applyStatement(
      ParsedStatement statement, List<Parameter> parameters, Cancellation cancellation) {
    Set<SessionInput> inputs = EnumSet.noneOf(SessionInput.class);
    if (statement.needsSessionZone(parameters)) {
      inputs.add(SessionInput.TIME_ZONE);
    }
    Operation operation = createOperation(statement, parameters, inputs, null);
    Write write =
        new Write(
            operation,
            hasher -> statement.hashContent(parameters, hasher),
            inputs,
            transaction -> {
              int previousCount = transaction.listUnreachedArchives().size();
              OptionalLong rowCount = transaction.apply(operation, cancellation);
              transaction.listUnreachedArchives().stream()
                  .skip(previousCount)
                  .forEach(this::reportUnreachedArchive);
              return rowCount;
            });
    VersionSelector selector = statement.getSelector();
    if (block.getState() != TransactionBlock.State.IDLE
        || (block.hasSnapshotReads() && !write.managesBranch())) {
      return block.runWrite(selector, () -> block.applyWrite(write));
    }
    if (settings.findValue(Setting.IDEMPOTENCY_KEY).isPresent()) {
      // The fingerprint of a lone statement precedes its execution.
      inputs.addAll(
          queries.listSessionInputs(bindStatement(statement, parameters), selector, cancellation));
    }
    return commitWrite(write, settings.mergeSelector(selector), cancellation);
  }

  /** The client has seen no result of a lone statement, so a conflict simply executes it again. */
  private OptionalLong commitWrite(
      Write write, VersionSelector selector, Cancellation cancellation) {
    Optional<String> callerKey = settings.findValue(Setting.IDEMPOTENCY_KEY);
    CommitRequest request =
        createRequest(callerKey.orElse("statement-" + UUID.randomUUID()), write, selector);
    CommitResult result =
        callerKey.isPresent()
            ? commitOrReplay(request, write, cancellation)
            : commitRequest(request, cancellation);
    settings.recordVersion(Setting.COMMITTED_VERSION, result.version());
    if (result.replayed()) {
      writer.sendNotice(
          "the statement has already committed as version %d with idempotency key '%s'"
              .formatted(result.version(), request.key()));
      return OptionalLong.empty();
    }
    result.unreachedArchives().forEach(this::reportUnreachedArchive);
    return result.rowCounts().getFirst();
  }

  private void reportUnreachedArchive(TableName view) {
    writer.sendNotice(
        "the expired rows in view %s were not deleted, because the statement tests more than the view's key columns"
            .formatted(view));
  }

  private CommitResult commitOrReplay(
      CommitRequest request, Write write, Cancellation cancellation) {
    WriteFingerprints fingerprints = new WriteFingerprints();
    fingerprints.addWrite(write, settings);
    try {
      return commitRequest(
          request.withWritesFingerprint(fingerprints.computeFingerprint()), cancellation);
    } catch (KeyReusedException e) {
      Fingerprint recorded = e.getRecordedFingerprint();
      // Earlier releases recorded the fingerprint of the operation, or of the whole request.
      if (fingerprints.matchesFingerprint(recorded)
          || (request.branch() == null
              && recorded.equals(RequestFingerprints.computeForWrites(List.of(write.operation()))))
          || recorded.equals(RequestFingerprints.compute(request))) {
        return switch (e.getOutcome()) {
          case Outcome.Committed(long version) -> CommitResult.ofReplay(version);
          case Outcome.Refused(var code, String reason) ->
              throw new LockstepException(code, request.rights().redactRefusal(reason));
        };
      }
      if (e.getOutcome() instanceof Outcome.Committed(long version)) {
        settings.recordVersion(Setting.COMMITTED_VERSION, version);
      }
      throw e;
    }
  }

  private CommitRequest createRequest(String key, Write write, VersionSelector selector) {
    BaseVersion base = BaseVersion.LATEST;
    List<Operation> operations = List.of(write.operation());
    try {
      if (selector instanceof VersionSelector.AtLeast) {
        var _ = services.snapshots().resolveVersion(selector);
      } else if (!(selector instanceof VersionSelector.Latest)) {
        base = BaseVersion.of(services.snapshots().resolveVersion(selector));
      }
    } catch (LockstepException e) {
      if (e.getCode().isRetryable()
          || !(services.getCommitter(principal).findOutcome(key) instanceof KeyState.Finished)) {
        throw e;
      }
      // A tag can be deleted before a retry. A request without operations can only replay.
      operations = List.of();
    }
    return new CommitRequest(
            key,
            base,
            settings.getValue(Setting.COMMIT_MESSAGE),
            operations,
            List.of(),
            principal.getDatasetRights(),
            null)
        .withBranch(block.findBranch().orElse(null));
  }

  private CommitResult commitRequest(CommitRequest request, Cancellation cancellation) {
    return services
        .metrics()
        .getHistory()
        .timeCommit(
            () ->
                services
                    .transactions()
                    .commit(request, ClientConnection.ALWAYS_OPEN, cancellation));
  }
}
