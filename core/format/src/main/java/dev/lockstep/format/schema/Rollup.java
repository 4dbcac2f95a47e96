package dev.lockstep.format.schema;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.proto.SchemaProtos;

/**
 * The partial aggregates that compaction keeps of a table's files for one materialized view.
 *
 * @param viewName the view, which is in the table's dataset
 * @param definition an encoded {@code RollupDefinition}, which names columns by id and type
 * @param id a hash of {@code definition}, never negative. Partial aggregates depend only on their
 *     file and the definition, so they serve every view and restored table with the same id.
 */
public record Rollup(String viewName, ByteString definition, long id) {
  public static Rollup of(String viewName, ByteString definition) {
    return new Rollup(
        viewName,
        definition,
        Hashing.sha256().hashBytes(definition.asReadOnlyByteBuffer()).asLong() >>> 1);
  }

  SchemaProtos.Rollup toProto() {
    return SchemaProtos.Rollup.newBuilder().setViewName(viewName).setDefinition(definition).build();
  }

  static Rollup fromProto(SchemaProtos.Rollup proto) {
    return of(proto.getViewName(), proto.getDefinition());
  }
}
