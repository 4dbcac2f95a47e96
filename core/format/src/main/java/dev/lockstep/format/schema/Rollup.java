package dev.lockstep.format.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.Optional;

/**
 * The partial aggregates that compaction keeps of a table's files for one materialized view.
 *
 * @param viewName the view, which is in the table's dataset
 * @param definition an encoded {@code RollupDefinition}, which names columns by id and type
 * @param id a hash of {@code definition}, never negative. Partial aggregates depend only on their
 *     file and the definition, so they serve every view and restored table with the same id.
 * @param archiveDefinition like {@code definition}, for the groups that outlive expired rows. It is
 *     empty unless the view has a TTL.
 * @param ttlKeyName the view's column in that TTL, whose interval is in the archive's schema
 */
public record Rollup(
    String viewName,
    ByteString definition,
    long id,
    ByteString archiveDefinition,
    String ttlKeyName) {
  /** The table with a view's archive has the view's name and this suffix. */
  private static final String ARCHIVE_SUFFIX = "$archive";

  /** The name of the function, after its length, as a definition encodes it. */
  private static final String ROUND_CALL = "\5round";

  public static Rollup of(String viewName, ByteString definition) {
    Hasher hasher = Hashing.sha256().newHasher().putBytes(definition.asReadOnlyByteBuffer());
    // Up to format 3, round gave other results near a midpoint. Another id keeps those partial
    // aggregates from being read. See journal/bugs/view-keeps-earlier-rounding.md.
    if (definition.toString(ISO_8859_1).contains(ROUND_CALL)) {
      hasher.putByte((byte) 1);
    }
    return new Rollup(viewName, definition, hasher.hash().asLong() >>> 1, ByteString.EMPTY, "");
  }

  public Rollup withArchive(ByteString newArchiveDefinition, String newTtlKeyName) {
    return new Rollup(viewName, definition, id, newArchiveDefinition, newTtlKeyName);
  }

  public boolean hasArchive() {
    return !archiveDefinition.isEmpty();
  }

  public TableName getArchiveName(String dataset) {
    return new TableName(dataset, viewName + ARCHIVE_SUFFIX);
  }

  /** Returns the view whose archive, if it has one, is named {@code name}. */
  public static Optional<TableName> findArchivedView(TableName name) {
    String text = name.name();
    int viewLength = text.length() - ARCHIVE_SUFFIX.length();
    return viewLength > 0
            && text.charAt(viewLength) == ARCHIVE_SUFFIX.charAt(0)
            && Identifiers.normalize(text).endsWith(ARCHIVE_SUFFIX)
        ? Optional.of(new TableName(name.dataset(), text.substring(0, viewLength)))
        : Optional.empty();
  }

  SchemaProtos.Rollup toProto() {
    return SchemaProtos.Rollup.newBuilder()
        .setViewName(viewName)
        .setDefinition(definition)
        .setArchiveDefinition(archiveDefinition)
        .setTtlKeyName(ttlKeyName)
        .build();
  }

  static Rollup fromProto(SchemaProtos.Rollup proto) {
    return of(proto.getViewName(), proto.getDefinition())
        .withArchive(proto.getArchiveDefinition(), proto.getTtlKeyName());
  }
}
