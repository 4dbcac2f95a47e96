package dev.lockstep.iceberg.export;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Some {@link SharedChunks} of an export, which another node writes.
 *
 * @param runs the encoded entries of each chunk
 */
record ChunkTask(
    long version, String dataset, String table, boolean padsColumns, List<List<byte[]>> runs) {
  static final RpcMethod<ChunkTask, Empty> WRITE_CHUNKS =
      new RpcMethod<>(
          "WriteExportChunks",
          new RpcMethod.Codec<>(ChunkTask::toBytes, ChunkTask::parse),
          RpcMethod.Codec.EMPTY);

  static ChunkTask of(FileExporter.Request request, List<List<FileEntry>> runs) {
    TableName name = request.table().getName();
    return new ChunkTask(
        request.snapshot().getVersion(),
        name.dataset(),
        name.name(),
        request.padsColumns(),
        Lists.transform(runs, run -> Lists.transform(run, entry -> entry.toProto().toByteArray())));
  }

  List<List<FileEntry>> decodeRuns() {
    return runs.stream().map(run -> run.stream().map(ChunkTask::decodeEntry).toList()).toList();
  }

  private static FileEntry decodeEntry(byte[] bytes) {
    try {
      return FileEntry.fromProto(TableProtos.FileEntry.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] toBytes() {
    try {
      return Json.MAPPER.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ChunkTask parse(byte[] bytes) {
    try {
      return Json.MAPPER.readValue(bytes, ChunkTask.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
