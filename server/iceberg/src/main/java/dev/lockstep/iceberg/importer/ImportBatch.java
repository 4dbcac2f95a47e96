package dev.lockstep.iceberg.importer;

import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.SchemaProtos;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Files that one node adds to the staging table in one commit.
 *
 * @param key the idempotency key, so that a batch may be sent to several nodes
 * @param tableId of the staging table. A later run of the import replaces it.
 * @param equalitySchema has the columns that equality deletes compare; empty if there is none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ImportBatch(
    String key,
    String dataset,
    String table,
    long tableId,
    String sourceUuid,
    String nameMapping,
    byte[] equalitySchema,
    List<SourceFile> files) {
  static final RpcMethod.Codec<ImportBatch> CODEC =
      new RpcMethod.Codec<>(ImportBatch::encode, ImportBatch::decode);

  TableSchema decodeEqualitySchema() {
    return TableSchema.fromProto(Messages.parse(SchemaProtos.TableSchema.parser(), equalitySchema));
  }

  private byte[] encode() {
    try {
      return Json.MAPPER.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ImportBatch decode(byte[] bytes) {
    try {
      return Json.MAPPER.readValue(bytes, ImportBatch.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
