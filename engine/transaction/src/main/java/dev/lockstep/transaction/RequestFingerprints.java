package dev.lockstep.transaction;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.transaction.ddl.TtlChoice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Digests the content of a request without reading any schema, so that a retry is recognized
 * whatever has happened to its tables. Outcomes outlive upgrades: this encoding must not change.
 */
public final class RequestFingerprints {
  /** The top 16 bits of a fingerprint that covers only writes. */
  private static final long WRITES_TAG = 0x7752;

  /**
   * Replaces {@link #WRITES_TAG} in the outcomes that earlier releases stored for a 0.1.0 client.
   */
  private static final long IMPLIED_WRITES_TAG = 0x7753;

  private static final int TAG_SHIFT = 48;

  private final Hasher hasher = Hashing.sha256().newHasher();

  /** Returns a fingerprint that ignores the base version, the reads and the message. */
  public static Fingerprint computeForWrites(List<Operation> operations) {
    RequestFingerprints digest = new RequestFingerprints();
    operations.forEach(digest::putOperation);
    return digest.finishWrites();
  }

  /** Returns the fingerprint of writes that the client has hashed to {@code contentDigest}. */
  public static Fingerprint computeForDigest(String contentDigest) {
    return new RequestFingerprints().putFields("digest", contentDigest).finishWrites();
  }

  /** Returns {@code writes} with {@link #IMPLIED_WRITES_TAG}, to compare it with a stored one. */
  public static Fingerprint markImplied(Fingerprint writes) {
    return new Fingerprint(writes.value() | (IMPLIED_WRITES_TAG << TAG_SHIFT));
  }

  static boolean coversOnlyWrites(Fingerprint fingerprint) {
    return fingerprint.value() >>> TAG_SHIFT == WRITES_TAG
        || fingerprint.value() >>> TAG_SHIFT == IMPLIED_WRITES_TAG;
  }

  public Fingerprint finishWrites() {
    return new Fingerprint(
        (WRITES_TAG << TAG_SHIFT) | (hasher.hash().asLong() >>> (Long.SIZE - TAG_SHIFT)));
  }

  public static Fingerprint compute(CommitRequest request) {
    Fingerprint writes = request.writesFingerprint();
    return addBranch(
        writes != null
            ? writes
            : compute(request.base(), request.message(), request.reads(), request.operations()),
        request.branch());
  }

  /** Returns the fingerprint of the same request on {@code branch}, which has the same tag. */
  public static Fingerprint addBranch(Fingerprint fingerprint, @Nullable String branch) {
    if (branch == null) {
      return fingerprint;
    }
    long hash =
        new RequestFingerprints()
            .putFields("branch", Identifiers.normalize(branch))
            .hasher
            .hash()
            .asLong();
    return new Fingerprint(fingerprint.value() ^ (hash >>> (Long.SIZE - TAG_SHIFT)));
  }

  static Fingerprint compute(
      BaseVersion base, String message, List<DeclaredRead> reads, List<Operation> operations) {
    RequestFingerprints digest = new RequestFingerprints();
    digest.putFields(
        switch (base) {
          case BaseVersion.Numbered(long version) -> version;
          case BaseVersion.Latest _, BaseVersion.Omitted _ -> "latest";
        },
        message,
        reads.size());
    reads.forEach(digest::putRead);
    operations.forEach(digest::putOperation);
    return Fingerprint.of(digest.hasher.hash());
  }

  private void putRead(DeclaredRead read) {
    switch (read) {
      case DeclaredRead.Rows rows -> putFields(rows.table(), rows.where());
      case DeclaredRead.Query query ->
          putFields("query", query.sql(), query.operationCount(), query.failed())
              .putList(SqlLiterals.renderAll(query.parameters()));
    }
  }

  public void putOperation(Operation operation) {
    switch (operation) {
      case Operation.Append append -> putFields("append", append.table());
      case Operation.Upsert upsert -> putFields("upsert", upsert.table());
      case Operation.Overwrite(var table, String where, _) -> putFields("overwrite", table, where);
      case Operation.Delete(var table, String where) -> putFields("delete", table, where);
      case Operation.CheckSchema(var table, long tableId, long schemaId) ->
          putFields("check_schema", table, tableId, schemaId);
      case Operation.MovePosition(var move) ->
          putFields("position", move.dataset(), move.stream(), move.expected(), move.next());
      case Operation.Procedure(String dataset, String description, _) ->
          putFields("procedure", dataset, description);
      case Operation.Import(var table, var uris, var options) ->
          putFields("import" + options.toFingerprintText(), table).putList(uris);
      case Operation.Restore(var tables, String selector, _, TtlChoice ttl) ->
          // Stored outcomes of requests without a choice must still match.
          putFields(ttl == TtlChoice.UNSPECIFIED ? "restore" : "restore " + ttl, selector)
              .putList(tables);
      case Operation.Sql(String sql, var parameters, var options) ->
          putFields("sql", sql, options.defaultDataset())
              .putList(parameters.stream().map(SqlLiterals::render).toList());
    }
    if (operation instanceof Operation.WithRows write) {
      switch (write.rows()) {
        case RowInput.Unstaged(var source) -> source.updateFingerprint(hasher);
        case RowInput.Staged(long tableId, var files) ->
            putFields(tableId).putList(files.stream().map(file -> file.file().location()).toList());
      }
    }
  }

  public void putRollback(int operationCount) {
    putFields("rollback", operationCount);
  }

  private void putList(List<?> elements) {
    putFields(elements.size()).putFields(elements.toArray());
  }

  private RequestFingerprints putFields(@Nullable Object... fields) {
    for (Object field : fields) {
      String text = field == null ? "" : field.toString();
      // The same bytes as from putUnencodedChars, which updates the digest for each character.
      ByteBuffer bytes =
          ByteBuffer.allocate(Integer.BYTES + Character.BYTES * text.length())
              .order(ByteOrder.LITTLE_ENDIAN);
      bytes.putInt(field == null ? -1 : text.length()).asCharBuffer().put(text);
      hasher.putBytes(bytes.array());
    }
    return this;
  }
}
