package dev.lockstep.postgres.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.postgres.command.Command;
import dev.lockstep.postgres.copy.CopyOptions;
import dev.lockstep.postgres.copy.CopyRows;
import dev.lockstep.postgres.wire.ConnectionFailure;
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
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RowInput;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs COPY FROM STDIN: spools the data to a file, then loads it as one operation. */
final class CopyReceiver {
  private final NodeServices services;
  private final Principal principal;
  private final TransactionBlock block;
  private final MessageReader reader;
  private final MessageWriter writer;

  CopyReceiver(
      NodeServices services,
      Principal principal,
      TransactionBlock block,
      MessageReader reader,
      MessageWriter writer) {
    this.services = services;
    this.principal = principal;
    this.block = block;
    this.reader = reader;
    this.writer = writer;
  }

  /** Returns the number of rows loaded. {@code context} is that of the session's transaction. */
  long copyRows(Command.Copy copy, QueryContext context, Settings settings) {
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
    Table table = context.snapshot().getTable(new TableName(dataset, copy.table()));
    List<String> columnNames =
        copy.columns().isEmpty()
            ? Lists.transform(table.getSchema().columns(), Column::name)
            : copy.columns();
    int columnCount = new ColumnMatcher(table.getSchema()).matchColumns(columnNames).length;
    try {
      Path file = Files.createTempFile(services.uploadDirectory(), "copy-", null);
      try {
        writer.sendCopyResponse('G', copy.isBinary(), columnCount);
        writer.flush();
        receiveData(file, context.cancellation());
        return loadRows(
            table,
            new CopyRows(
                file, columnNames, copy.options(), copy.isBinary(), settings.getTimeZone()),
            copy.options(),
            context);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void receiveData(Path file, Cancellation cancellation) throws IOException {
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
    }
  }

  private long loadRows(Table table, CopyRows rows, CopyOptions options, QueryContext context) {
    TableName name = table.getName();
    if (!table.getSchema().hasPrimaryKey()) {
      block.applyOperation(new Operation.Append(name, RowInput.of(rows)), context.cancellation());
      return rows.getRowCount();
    }
    // An upsert that adds one row for each input row has replaced none. The counts are not recorded
    // as reads, because the upsert already conflicts with concurrent changes to its keys.
    long previousRowCount = options.isUpsert() ? 0 : countRows(name, context);
    block.applyOperation(new Operation.Upsert(name, RowInput.of(rows)), context.cancellation());
    long duplicateCount =
        options.isUpsert() || block.openTransaction().isReplay()
            ? 0
            : previousRowCount + rows.getRowCount() - countRows(name, context);
    if (duplicateCount > 0) {
      throw SqlState.UNIQUE_VIOLATION.createError(
          "table %s: %d rows have a duplicate key; to replace existing rows, add the COPY option UPSERT",
          name, duplicateCount);
    }
    return rows.getRowCount();
  }

  private long countRows(TableName name, QueryContext statementContext) {
    QueryContext context =
        block
            .openTransaction()
            .getQueryContext()
            .withTimeout(statementContext.timeout())
            .withCancellation(statementContext.cancellation());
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
