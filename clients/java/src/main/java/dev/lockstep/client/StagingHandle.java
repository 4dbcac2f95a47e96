package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.proto.SchemaProtos;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.FutureLimit;
import dev.lockstep.staging.FutureRowFilter;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.StoreLocation;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.Serializable;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Lets another process upload rows for one table of an open transaction. It holds no secret. */
public final class StagingHandle implements Serializable {
  private static final long serialVersionUID = 2;

  private final StoreAddress address;
  private final String key;
  private final String attemptId;
  private final String table;
  private final long tableId;
  private final byte[] schema;

  /** Creates the handle for the table that {@code response} of {@code GET /v1/tables} describes. */
  StagingHandle(
      StoreAddress address, String key, String attemptId, String table, JsonNode response) {
    this.address = address;
    this.key = key;
    this.attemptId = attemptId;
    this.table = table;
    this.tableId = response.required("table_id").asLong();
    this.schema = Base64.getDecoder().decode(response.required("schema").asText());
  }

  public TableSchema getSchema() {
    return TableSchema.fromProto(Messages.parse(SchemaProtos.TableSchema.parser(), schema));
  }

  /**
   * Uploads {@code rows}. They become part of the commit only if the result is passed to the
   * transaction, so a task may be retried or run speculatively.
   *
   * @param client its token needs a right to write, and the principal of the transaction's token
   */
  public StagedRows stageRows(RowSource rows, LockstepClient client) {
    return stageRows(rows, client.getStore(address, key));
  }

  /**
   * Like {@link #stageRows(RowSource, LockstepClient)}, for a process that cannot reach a node.
   *
   * @param credentials null for the AWS default chain
   */
  public StagedRows stageRows(RowSource rows, @Nullable S3Credentials credentials) {
    try (ObjectStore store = S3ObjectStore.open(address.toConfig(credentials, null, null))) {
      return stageRows(rows, store);
    }
  }

  /**
   * Like {@link #stageRows(RowSource, S3Credentials)}, through a store that the caller has opened.
   */
  public StagedRows stageRows(RowSource rows, ObjectStore store) {
    checkArgument(
        store.getLocation().equals(StoreLocation.parse(address.location())),
        "the store is at %s, but the cluster uses %s",
        store.getLocation(),
        address.location());
    Stager stager = createStager(store, attemptId, new SecureRandom());
    StagedRows staged = addRows(rows, stager);
    stager.finish(ByteString.EMPTY);
    return staged;
  }

  static Stager createStager(ObjectStore store, String attemptId, RandomGenerator random) {
    return Stager.createPartial(
        store,
        new StagingPrefix(attemptId),
        Path.of(System.getProperty("java.io.tmpdir", ".")),
        random);
  }

  /** Adds {@code rows} to {@code stager}, which must be finished before they are committed. */
  StagedRows addRows(RowSource rows, Stager stager) {
    try {
      Hasher hasher = Hashing.sha256().newHasher();
      TableSchema tableSchema = getSchema();
      FutureLimit limit = FutureLimit.find(tableSchema, Instant.now()).orElse(null);
      AtomicLong skippedRowCount = new AtomicLong();
      // A node cannot compute the digest of an earlier release, as it does for its own input.
      List<StagedFile> files =
          rows.findFormat3Source()
              .orElse(rows)
              .readWithFingerprint(
                  source -> {
                    // A node can check lists only in standard Parquet groups, which packed files
                    // lack.
                    Stager target =
                        tableSchema.hasNestedColumns() ? stager.withoutPacking() : stager;
                    if (limit == null) {
                      return target.stageRows(tableSchema, source);
                    }
                    FutureRowFilter filter = new FutureRowFilter(source, limit);
                    List<StagedFile> kept = target.stageRows(tableSchema, filter);
                    skippedRowCount.set(filter.getSkippedRowCount());
                    return kept;
                  },
                  hasher);
      // Under a limit, a retry can keep more rows than the first attempt did.
      String contentDigest =
          (limit == null ? StagedRows.countRows(files) : -1) + ":" + hasher.hash();
      return new StagedRows(attemptId, table, tableId, files, contentDigest, skippedRowCount.get());
    } catch (InvalidInputException e) {
      throw e.withPosition("table " + table);
    }
  }
}
