package dev.lockstep.format.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hasher;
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
  /** The name of the function, after its length, as a definition encodes it. */
  private static final String ROUND_CALL = "\5round";

  public static Rollup of(String viewName, ByteString definition) {
    Hasher hasher = Hashing.sha256().newHasher().putBytes(definition.asReadOnlyByteBuffer());
    // Up to format 3, round gave other results near a midpoint. Another id keeps those partial
    // aggregates from being read. See journal/bugs/view-keeps-earlier-rounding.md.
    if (definition.toString(ISO_8859_1).contains(ROUND_CALL)) {
      hasher.putByte((byte) 1);
    }
    return new Rollup(viewName, definition, hasher.hash().asLong() >>> 1);
  }

  SchemaProtos.Rollup toProto() {
    return SchemaProtos.Rollup.newBuilder().setViewName(viewName).setDefinition(definition).build();
  }

  static Rollup fromProto(SchemaProtos.Rollup proto) {
    return of(proto.getViewName(), proto.getDefinition());
  }
}
