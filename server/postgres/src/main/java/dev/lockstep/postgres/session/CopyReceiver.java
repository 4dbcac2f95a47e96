package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.copy.CopyOptions;
import dev.lockstep.postgres.copy.CopyRows;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.ScalarType;
import dev.lockstep.postgres.wire.ConnectionFailure;
import dev.lockstep.postgres.wire.InputShutdown;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.MessageReader;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.service.Limits;
import dev.lockstep.sql.postgres.SessionInput;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RowInput;
import dev.lockstep.transaction.Transaction;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Runs COPY FROM STDIN: spools the data to a file, then loads it as one operation. */
record CopyReceiver(
    NodeServices services,
    Principal principal,
    Settings settings,
    TransactionBlock block,
    QueryRunner queries,
    MessageReader reader,
    MessageWriter writer,
    InputShutdown inputShutdown) {
  /**
   * Returns the number of rows loaded.
   *
   * @param dataListener runs after the last data, and can still begin a transaction
   */
  long copyRows(
      Command.Copy copy,
      VersionSelector selector,
      Runnable dataListener,
      Cancellation cancellation) {
    boolean isLone = block.getState() == TransactionBlock.State.IDLE;
    block.prepareWrite(selector);
    Target target = resolveTarget(copy, queries.openContext(cancellation));
    if (isLone) {
      // It commits on the version that follows the transfer, so fewer commits can conflict.
      block.rollBack();
    }
    try {
      Path file = Files.createTempFile(services.uploadDirectory(), "copy-", null);
      try {
        inputShutdown.runDeferring(
            () -> {
              writer.sendCopyResponse('G', copy.isBinary(), target.columnNames().size());
              writer.flush();
              receiveData(file, cancellation);
              dataListener.run();
            });
        return block
            .runWrite(
                selector, () -> block.applyWrite(createWrite(copy, target, file, cancellation)))
            .orElse(0);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code schema} is null if a replay lacks the table. */
  private record Target(TableName name, @Nullable TableSchema schema, List<String> columnNames) {}

  private Target resolveTarget(Command.Copy copy, QueryContext context) {
    String dataset =
        copy.dataset() != null
            ? copy.dataset()
            : settings.getSearchPath().stream()
                .filter(
                    name -> principal.grants().canRead(name) || principal.grants().canWrite(name))
                .filter(
                    name ->
                        context
                            .snapshot()
                            .findRelation(new TableName(name, copy.table()))
                            .isPresent())
                .findFirst()
                .orElse(context.defaultDataset());
    if (dataset == null) {
      throw SqlState.UNDEFINED_TABLE.createError(
          "table %s does not exist; name a table as dataset.table", copy.table());
    }
    principal.getDatasetRights().checkWritable(dataset);
    TableName name = new TableName(dataset, copy.table());
    if (block.skipsWrites() && context.snapshot().findTable(name).isEmpty()) {
      return new Target(name, null, copy.columns());
    }
    Table table = context.snapshot().getTable(name);
    List<String> columnNames =
        copy.columns().isEmpty()
            ? Lists.transform(table.getSchema().declaredColumns(), Column::name)
            : copy.columns();
    if (!block.skipsWrites()) {
      var _ = new ColumnMatcher(table.getSchema()).matchColumns(columnNames);
    }
    return new Target(table.getName(), table.getSchema(), columnNames);
  }

  /** A binary value does not tell its type, and the bytes of one type can be valid for another. */
  private static void checkTypes(
      List<String> columnNames,
      @Nullable TableSchema clientSchema,
      Target current,
      BiPredicate<String, ScalarType> mayUseOldType) {
    for (String name : columnNames) {
      Optional<ScalarType> before = findWireType(clientSchema, name);
      Optional<ScalarType> after = findWireType(current.schema(), name);
      if (before.isPresent()
          && after.isPresent()
          && !before.equals(after)
          && mayUseOldType.test(name, before.get())) {
        throw SqlState.SERIALIZATION_FAILURE.createError(
            "the type of column %s of %s has changed since the client last saw it; describe the table again, and repeat the binary COPY",
            name, current.name());
      }
    }
  }

  private static Optional<ScalarType> findWireType(
      @Nullable TableSchema tableSchema, String columnName) {
    return Optional.ofNullable(tableSchema)
        .flatMap(schema -> schema.findColumn(columnName))
        .map(column -> PostgresType.fromEngineName(column.type().toString()).scalar());
  }

  /** {@code requested} has the columns that the client was asked for. */
  private Write createWrite(
      Command.Copy copy, Target requested, Path file, Cancellation cancellation) {
    QueryContext context = queries.openContext(cancellation);
    Target target = resolveTarget(copy, context);
    ZoneId zone = settings.getTimeZone();
    CopyRows rows =
        new CopyRows(file, requested.columnNames(), copy.options(), copy.isBinary(), zone);
    if (copy.isBinary() && !block.skipsWrites()) {
      checkTypes(requested.columnNames(), requested.schema(), target, (_, _) -> true);
      queries
          .findDescribedSchema(target.name())
          .ifPresent(
              described ->
                  checkTypes(requested.columnNames(), described, target, rows::mayHaveBinaryType));
    }
    TableSchema schema = target.schema();
    Operation.WithRows operation =
        schema != null && schema.hasPrimaryKey()
            ? new Operation.Upsert(target.name(), RowInput.of(rows))
            : new Operation.Append(target.name(), RowInput.of(rows));
    Set<SessionInput> inputs = EnumSet.noneOf(SessionInput.class);
    if (copy.dataset() == null) {
      inputs.add(SessionInput.SEARCH_PATH);
    }
    return new Write(
        operation,
        hasher -> {
          String header = "COPY %s.%s %s".formatted(copy.dataset(), copy.table(), copy.isBinary());
          hasher.putInt(header.length()).putUnencodedChars(header);
          new CopyRows(file, copy.columns(), copy.options(), copy.isBinary(), zone)
              .updateFingerprint(hasher);
        },
        inputs,
        transaction -> {
          loadRows(transaction, operation, rows, copy.options(), context);
          if (rows.needsSessionZone()) {
            inputs.add(SessionInput.TIME_ZONE);
          }
          return OptionalLong.of(rows.getRowCount());
        });
  }

  private void receiveData(Path file, Cancellation cancellation) {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file), 1 << 18)) {
      long byteCount = 0;
      for (Message message = reader.readMessage();
          message.getType() != Message.COPY_DONE;
          message = reader.readMessage()) {
        if (cancellation.isCancelled()) {
          throw new QueryCancelledException();
        }
        switch (message.getType()) {
          case Message.COPY_DATA -> {
            byteCount += message.getLength();
            Limits.MAX_UPLOAD_BYTES.checkValue(byteCount);
            output.write(message.readRemainingBytes());
          }
          // A client sends these after every Execute, without knowing that it starts a COPY.
          case Message.FLUSH, Message.SYNC -> {}
          case Message.COPY_FAIL ->
              throw SqlState.QUERY_CANCELED.createError(
                  "COPY from stdin failed: %s", message.readString());
          default ->
              throw new ConnectionFailure(
                  SqlState.PROTOCOL_VIOLATION.createError(
                      "unexpected message type %d during COPY", (int) message.getType()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void loadRows(
      Transaction transaction,
      Operation.WithRows operation,
      CopyRows rows,
      CopyOptions options,
      QueryContext context) {
    TableName name = operation.table();
    if (operation instanceof Operation.Append || options.isUpsert()) {
      transaction.apply(operation, context.cancellation());
      return;
    }
    // An upsert that adds one row for each input row has replaced none. The counts are not recorded
    // as reads, because the upsert already conflicts with concurrent changes to its keys.
    long previousRowCount = countRows(name, context);
    long previousSkippedCount = transaction.getSkippedRowCount();
    transaction.apply(operation, context.cancellation());
    if (transaction.getSkippedRowCount() > previousSkippedCount) {
      throw SqlState.DATA_EXCEPTION.createError(
          "table %s: %d rows exceed its MAX FUTURE; to skip them, add the COPY option UPSERT",
          name, transaction.getSkippedRowCount() - previousSkippedCount);
    }
    long duplicateCount = previousRowCount + rows.getRowCount() - countRows(name, context);
    if (duplicateCount > 0) {
      throw SqlState.UNIQUE_VIOLATION.createError(
          "table %s: %d rows have a duplicate key; to replace existing rows, add the COPY option UPSERT",
          name, duplicateCount);
    }
  }

  private long countRows(TableName name, QueryContext statementContext) {
    QueryContext context =
        block.openTransaction().getQueryContext().toBuilder()
            .setTimeout(statementContext.timeout())
            .setCancellation(statementContext.cancellation())
            .build();
    return (Long)
        requireNonNull(
            services
                .engine()
                .execute(context, "SELECT count(*) FROM " + name.toSql(), List.of())
                .readAllRows()
                .getFirst()
                .getFirst());
  }
}
