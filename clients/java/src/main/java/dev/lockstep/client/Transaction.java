package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import java.net.URLEncoder;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Changes that become visible together, in the order of the calls. Closing a transaction that has
 * not committed discards it. Not thread-safe; use {@link #createStagingHandle} to stage in
 * parallel.
 *
 * <p>Tables are named {@code dataset.table}. Rows are checked against a table's schema at the base
 * version, so the table must exist there.
 */
public final class Transaction implements BeginResult, AutoCloseable {
  /** Outcomes outlive upgrades: the encoding of the content digest must not change. */
  private static final List<String> CONTENT_FIELDS = List.of("op", "table", "where", "sql", "uris");

  private final Transport transport;
  private final long baseVersion;
  private final ArrayNode content = Json.MAPPER.createArrayNode();
  private final OpenAttempt attempt;
  private final StoreAddress storeAddress;
  private final Supplier<ObjectStore> store;
  private final RandomGenerator random;
  private final Map<TableName, StagingHandle> handles = new HashMap<>();
  private final ObjectNode request = Json.createObject();
  private final ArrayNode operations = request.putArray("operations");
  private final Set<JsonNode> queryReads = new HashSet<>();

  /** Holds the small files of all tables that are not uploaded yet, so that they share one PUT. */
  private @Nullable Stager stager;

  /** The store's {@link ObjectStore#getServerStartCount} after the last upload. */
  private long uploadServerStartCount;

  private boolean hasStagedRows;
  private boolean hasRead;
  private boolean finished;
  private boolean belongsToFunction;
  private boolean hasUnknownOutcome;
  private long skippedRowCount;

  Transaction(
      Transport transport,
      OpenAttempt attempt,
      long baseVersion,
      StoreAddress storeAddress,
      Supplier<ObjectStore> store,
      RandomGenerator random) {
    this.transport = transport;
    this.attempt = attempt;
    this.baseVersion = baseVersion;
    this.storeAddress = storeAddress;
    this.store = store;
    this.random = random;
    request.put("attempt", attempt.getId()).put("base_version", baseVersion);
  }

  /** Returns the version that queries read, and after which other commits can conflict. */
  public long getBaseVersion() {
    return baseVersion;
  }

  /** Returns the number of rows that a MAX FUTURE has excluded from the staged writes so far. */
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  /** Adds rows to a table without a primary key. */
  public void append(String table, RowSource rows) {
    append(List.of(stageRows(table, rows)));
  }

  /** Adds rows that a {@link StagingHandle} of one table has uploaded. */
  public void append(List<StagedRows> parts) {
    addOperation(StagedRows.createOperation("append", attempt.getId(), parts), parts);
  }

  /** Inserts or replaces whole rows by primary key. The last row for a key wins. */
  public void upsert(String table, RowSource rows) {
    upsert(List.of(stageRows(table, rows)));
  }

  public void upsert(List<StagedRows> parts) {
    addOperation(StagedRows.createOperation("upsert", attempt.getId(), parts), parts);
  }

  /** Deletes the rows that match the SQL predicate {@code where}, then inserts {@code rows}. */
  public void overwrite(String table, String where, RowSource rows) {
    overwrite(where, List.of(stageRows(table, rows)));
  }

  public void overwrite(String where, List<StagedRows> parts) {
    addOperation(
        StagedRows.createOperation("overwrite", attempt.getId(), parts).put("where", where), parts);
  }

  public void delete(String table, String where) {
    addOperation(Json.createObject().put("op", "delete").put("table", table).put("where", where));
  }

  /** Adds one DDL or DML statement. It runs, and reports any error, at the next query or commit. */
  public void executeSql(String sql) {
    addOperation(Json.createObject().put("op", "sql").put("sql", sql));
  }

  /** Adds existing Parquet files, named {@code s3://bucket/key}, without copying or owning them. */
  public void importFiles(String table, List<String> uris) {
    addOperation(createImport(table, uris));
  }

  /** Imports files whose partition directories have timestamps in {@code partitionTimeZone}. */
  public void importFiles(String table, List<String> uris, ZoneId partitionTimeZone) {
    ObjectNode operation = createImport(table, uris);
    operation.putObject("options").put("partition_time_zone", partitionTimeZone.getId());
    addOperation(operation);
  }

  private static ObjectNode createImport(String table, List<String> uris) {
    ObjectNode operation = Json.createObject().put("op", "import").put("table", table);
    uris.forEach(operation.putArray("uris")::add);
    return operation;
  }

  /**
   * Moves the position of a stream with this commit. The commit is a conflict unless the stream is
   * then at {@code expected}, which is null for a new stream.
   */
  public void advancePosition(String dataset, String stream, @Nullable Long expected, long next) {
    addOperation(
        Json.createObject()
            .put("op", "advance")
            .put("dataset", dataset)
            .put("stream", stream)
            .put("expected", expected)
            .put("next", next));
  }

  /**
   * Returns the positions of the base version, by stream. This is no read for {@link
   * #declareNoReads}.
   */
  public Map<String, Long> listPositions(String dataset) {
    return transport.listPositions(dataset, baseVersion);
  }

  /** Makes a concurrent change to the rows that match {@code where} a conflict. */
  public void declareRead(String table, String where) {
    recordRead();
    request.withArrayProperty("reads").addObject().put("table", table).put("where", where);
  }

  /**
   * States that the changes depend on nothing that was read. They then apply in commit order, and
   * no concurrent change of rows is a conflict.
   */
  public void declareNoReads() {
    checkOpen();
    checkState(!hasRead, "the transaction has already read");
    request.put("base_version", "latest");
  }

  /** Makes the transaction read and change {@code branch}. Call it before any other method. */
  public void setBranch(String branch) {
    checkOpen();
    checkState(
        operations.isEmpty() && handles.isEmpty() && !hasRead,
        "the transaction has already read or changed a table");
    request.put("branch", branch);
  }

  /** Sets the text that the commit log shows. */
  public void setMessage(String message) {
    checkOpen();
    request.put("message", message);
  }

  /**
   * Reads the base version with this transaction's changes so far. Ignores the query's selector. A
   * concurrent change to the rows or definitions that it reads is a conflict.
   */
  public QueryResult query(Query query) {
    return runQuery(
        query, queryRequest -> QueryResult.fromJson(transport.sendRequest(queryRequest)));
  }

  public ArrowResult queryArrow(Query query, BufferAllocator allocator) {
    return runQuery(query, queryRequest -> ArrowResult.open(transport, queryRequest, allocator));
  }

  public StagingHandle createStagingHandle(String table) {
    checkOpen();
    return handles.computeIfAbsent(TableName.parse(table), this::fetchHandle);
  }

  /**
   * Commits, resending the request to other nodes until its outcome is known.
   *
   * @throws LockstepException with {@code CONFLICT} if the key is refused; with {@code
   *     ATTEMPT_DISCARDED} if the transaction expired and the key is still unused; with {@code
   *     OUTCOME_UNKNOWN} after the retry timeout, in which case beginning the key again tells
   */
  @CanIgnoreReturnValue
  public Committed commit() {
    checkState(
        !belongsToFunction,
        "a transaction function must not call commit(); the client commits when it returns");
    return finishAndCommit();
  }

  /** Runs a transaction function, which cannot commit: a replay would apply its changes again. */
  void runFunction(Consumer<Transaction> body) {
    belongsToFunction = true;
    body.accept(this);
  }

  Committed finishAndCommit() {
    checkOpen();
    uploadPack();
    request.put("content_digest", computeContentDigest());
    finished = true;
    return sendCommit();
  }

  /** Sends the request that {@link #commit} has completed. */
  Committed sendCommit() {
    try {
      JsonNode response = transport.sendCommit(attempt.getKey(), request);
      pinDataDirectory();
      return new Committed(
          response.required("version").asLong(), response.required("replayed").asBoolean());
    } catch (LockstepException e) {
      hasUnknownOutcome = e.getCode() == ErrorCode.OUTCOME_UNKNOWN;
      if (!hasUnknownOutcome && e.getCode() != ErrorCode.CONFLICT) {
        attempt.abandon();
      }
      throw e;
    } finally {
      attempt.stopRenewal();
    }
  }

  /** Returns whether the last failure of {@link #sendCommit} was {@code OUTCOME_UNKNOWN}. */
  boolean hasUnknownOutcome() {
    return hasUnknownOutcome;
  }

  /** Throws {@code IDEMPOTENCY_KEY_REUSED} unless {@code committedKey} has the same changes. */
  void checkCommittedAs(String committedKey) {
    // Without operations the request can only replay.
    ObjectNode replay = Json.createObject().put("content_digest", computeContentDigest());
    replay.putArray("operations");
    if (request.has("branch")) {
      replay.set("branch", request.get("branch"));
    }
    transport.sendRequest(new Request("POST", "/v1/commits", committedKey, replay));
  }

  @Override
  public void close() {
    if (!finished) {
      finished = true;
      attempt.abandon();
    }
  }

  private StagingHandle fetchHandle(TableName name) {
    String path =
        Request.formatTablePath(name.dataset(), name.name())
            + "?version="
            + getBaseVersion()
            + (request.has("branch")
                ? "&branch=" + URLEncoder.encode(request.get("branch").asText(), UTF_8)
                : "");
    return new StagingHandle(
        storeAddress,
        attempt.getKey(),
        attempt.getId(),
        name.toString(),
        transport.sendRequest(Request.forGet(path)));
  }

  private StagedRows stageRows(String table, RowSource rows) {
    StagingHandle handle = createStagingHandle(table);
    if (stager == null) {
      stager = StagingHandle.createStager(store.get(), attempt.getId(), random);
    }
    StagedRows staged = handle.addRows(rows, stager);
    hasStagedRows |= staged.getRowCount() > 0;
    return staged;
  }

  /**
   * The node has found the uploaded files, so the store process that took them is the right one.
   */
  private void pinDataDirectory() {
    if (hasStagedRows && store.get().getServerStartCount() == uploadServerStartCount) {
      store.get().setDataDirectoryPinned(true);
    }
  }

  private void uploadPack() {
    if (stager == null) {
      return;
    }
    try {
      stager.finish(ByteString.EMPTY);
      stager = null;
      uploadServerStartCount = store.get().getServerStartCount();
    } catch (RuntimeException e) {
      // The operations refer to files that may not exist, so they must never be committed.
      close();
      throw e;
    }
  }

  /** A query that fails is a read too: its error can show that a table is absent. */
  private <T> T runQuery(Query query, Function<Request, T> sender) {
    Request queryRequest = createQueryRequest(query);
    boolean failed = true;
    try {
      T result = sender.apply(queryRequest);
      failed = false;
      return result;
    } finally {
      for (JsonNode statement : query.copyStatements().required("statements")) {
        ObjectNode read =
            ((ObjectNode) statement)
                .put("operation_count", operations.size())
                .put("failed", failed);
        if (queryReads.add(read)) {
          request.withArrayProperty("reads").add(read);
        }
      }
    }
  }

  private Request createQueryRequest(Query query) {
    recordRead();
    if (operations.isEmpty()) {
      ObjectNode body = query.copyStatements().put("version", getBaseVersion());
      if (request.has("branch")) {
        body.set("branch", request.get("branch"));
      }
      return new Request("POST", "/v1/query", /* idempotencyKey= */ null, body);
    }
    uploadPack();
    ObjectNode body = query.copyStatements();
    body.set(
        "pending", request.deepCopy().retain("attempt", "base_version", "branch", "operations"));
    return new Request("POST", "/v1/query", attempt.getKey(), body);
  }

  private void recordRead() {
    checkOpen();
    checkState(request.path("base_version").isNumber(), "declareNoReads() was called");
    hasRead = true;
  }

  private void addOperation(ObjectNode operation) {
    addOperation(operation, List.of());
  }

  private void addOperation(ObjectNode operation, List<StagedRows> parts) {
    checkOpen();
    operations.add(operation);
    ArrayNode fields = content.addArray();
    CONTENT_FIELDS.forEach(name -> fields.add(operation.get(name)));
    if (operation.has("stream") || operation.has("options")) {
      fields.add(operation);
    }
    parts.forEach(part -> fields.add(part.getContentDigest()));
    skippedRowCount += parts.stream().mapToLong(StagedRows::getSkippedRowCount).sum();
  }

  private String computeContentDigest() {
    return Hashing.sha256().hashUnencodedChars(content.toString()).toString();
  }

  private void checkOpen() {
    checkState(!finished, "the transaction with key '%s' has ended", attempt.getKey());
  }
}
