package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lockstep.format.Messages;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.proto.TableProtos;
import dev.lockstep.format.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file of rows and what is known about its rows.
 *
 * @param rowCount only an estimate if no column has bounds; see {@link FileEntry#fromProto}
 * @param schemaId the schema under which the file was written, which fixes its column types
 * @param columnIds the columns that the file holds; every other column reads as NULL
 * @param importedNames for an imported file, its own name for each of {@code columnIds}; else empty
 * @param sourceUri for a file that an import converted, the URI of the original; else empty
 * @param decodedBytes {@link #BYTES_PER_VALUE} for each value, plus the lengths of all strings and
 *     blobs; 0 if unknown
 * @param level 0 until compaction seals the file. A sealed file is not merged for its size any
 *     more. In a keyed table, higher levels hold newer rows, and the last holds runs that are
 *     sorted by key. In others, levels 2 and 3 hold rows that were far before or after the others
 *     of their file, and the higher ones are tiers of history.
 * @param importIds a superset of the values of {@link ImportIds#COLUMN} that the file stores
 * @param partials what compaction has aggregated from the file, at most one for each rollup id.
 *     They lack the rows of {@code deletionVector}.
 * @param deletionVector the rows that compaction has found deleted. {@code rowCount} and {@code
 *     bounds} still include them.
 * @param nullCount the NULLs in all columns; 0 if unknown
 * @param omitsBounds whether the writer knew true bounds for every column, and left out some
 * @param pageIndexBytes the length of the page index, which ends where the tail starts; 0 if
 *     unknown
 */
public record DataFile(
    FileLocation location,
    long rowCount,
    int schemaId,
    List<Integer> columnIds,
    List<String> importedNames,
    Bounds bounds,
    String sourceUri,
    long decodedBytes,
    int level,
    List<Long> importIds,
    List<PartialAggregate> partials,
    Resolution resolution,
    @Nullable DeletionVector deletionVector,
    long nullCount,
    boolean omitsBounds,
    int pageIndexBytes,
    @Nullable StoredKeyIndex keyIndex,
    FileEncoding encoding) {
  public static final int BYTES_PER_VALUE = 8;

  /** Each level is several times smaller than the one below it, so no table needs more. */
  public static final int MAX_LEVEL = 32;

  /** From this level on, a file of an unkeyed table holds no recent rows. */
  public static final int MIN_HISTORY_LEVEL = 4;

  /** In an unkeyed table, the level of the rows that are far older than the rest of their merge. */
  public static final int LATE_ROWS_LEVEL = 2;

  /** The level of the first merge of those. */
  public static final int MERGED_LATE_ROWS_LEVEL = 5;

  private static final List<Resolution> RESOLUTIONS = List.of(Resolution.values());

  public DataFile {
    columnIds = List.copyOf(columnIds);
    importedNames = List.copyOf(importedNames);
    importIds = List.copyOf(importIds);
    partials = List.copyOf(partials);
    checkArgument(
        encoding == FileEncoding.PARQUET || location.isPacked(),
        "the batch at location=%s is not in a pack",
        location);
    checkArgument(rowCount >= 0, "rowCount=%s is negative", rowCount);
    checkArgument(
        deletionVector == null || deletionVector.rowCount() < rowCount,
        "deletionVector=%s leaves none of rowCount=%s",
        deletionVector,
        rowCount);
    checkArgument(decodedBytes >= 0, "decodedBytes=%s is negative", decodedBytes);
    checkArgument(nullCount >= 0, "nullCount=%s is negative", nullCount);
    checkArgument(level >= 0 && level <= MAX_LEVEL, "level=%s is out of range", level);
    checkArgument(
        importedNames.isEmpty() || importedNames.size() == columnIds.size(),
        "importedNames=%s does not match columnIds=%s",
        importedNames,
        columnIds);
  }

  public DataFile(
      FileLocation location,
      long rowCount,
      int schemaId,
      List<Integer> columnIds,
      List<String> importedNames,
      Bounds bounds) {
    this(
        location,
        rowCount,
        schemaId,
        columnIds,
        importedNames,
        bounds,
        "",
        0,
        0,
        List.of(),
        List.of(),
        Resolution.NONE,
        /* deletionVector= */ null,
        /* nullCount= */ 0,
        /* omitsBounds= */ false,
        /* pageIndexBytes= */ 0,
        /* keyIndex= */ null,
        FileEncoding.PARQUET);
  }

  public DataFileBuilder toBuilder() {
    return new DataFileBuilder(this);
  }

  public DataFile withLocation(FileLocation newLocation) {
    return toBuilder().setLocation(newLocation).build();
  }

  public DataFile withBounds(Bounds newBounds) {
    return toBuilder().setBounds(newBounds).build();
  }

  public DataFile withSourceUri(String uri) {
    return toBuilder().setSourceUri(uri).build();
  }

  public DataFile withDecodedBytes(long bytes) {
    return toBuilder().setDecodedBytes(bytes).build();
  }

  public DataFile withLevel(int newLevel) {
    return toBuilder().setLevel(newLevel).build();
  }

  public DataFile withImportIds(List<Long> ids) {
    return toBuilder().setImportIds(ids).build();
  }

  public DataFile withPartials(List<PartialAggregate> newPartials) {
    return toBuilder().setPartials(newPartials).build();
  }

  public DataFile withResolution(Resolution newResolution) {
    return toBuilder().setResolution(newResolution).build();
  }

  public boolean isBatch() {
    return encoding == FileEncoding.BATCH;
  }

  public boolean hasDeletionVector() {
    return deletionVector != null;
  }

  /** Returns the number of rows in the deletion vector. */
  public long getDeletedRowCount() {
    return deletionVector == null ? 0 : deletionVector.rowCount();
  }

  public Optional<PartialAggregate> findPartial(long rollupId) {
    return partials.stream().filter(partial -> partial.rollupId() == rollupId).findFirst();
  }

  /** Returns the location of this file, and then those of the files that are derived from it. */
  public List<FileLocation> listLocations() {
    return listFiles(/* objectVersion= */ 0).stream().map(FileReference::location).toList();
  }

  /** The only enumeration of what a file references. Cleanup, backups and verification use it. */
  List<FileReference> listFiles(long objectVersion) {
    List<FileReference> files = new ArrayList<>(1 + partials.size());
    files.add(new FileReference(location, objectVersion));
    for (PartialAggregate partial : partials) {
      if (partial.file() != null) {
        files.addAll(partial.file().listFiles(partial.objectVersion()));
      }
    }
    if (deletionVector != null) {
      files.add(new FileReference(deletionVector.location(), deletionVector.objectVersion()));
    }
    return files;
  }

  /** Gives {@code version} to the derived files that no commit has referenced yet. */
  DataFile assignObjectVersions(long version) {
    return partials.isEmpty() && deletionVector == null
        ? this
        : toBuilder()
            .setPartials(Lists.transform(partials, partial -> partial.assignVersion(version)))
            .setDeletionVector(
                deletionVector == null ? null : deletionVector.assignVersion(version))
            .build();
  }

  /**
   * Returns the columns for which the statistics in the footer may be false. A commit stores bounds
   * for a column of a client's file only if it has compared its statistics with its values.
   */
  public Set<Integer> listUncheckedColumnIds() {
    return omitsBounds && !bounds.isUnknown()
        ? Set.of()
        : Sets.difference(Set.copyOf(columnIds), bounds.listColumnIds());
  }

  /** Returns false if the location or the decoded size shows that a node described this file. */
  boolean mayHaveClientDescription() {
    return decodedBytes == 0
        && sourceUri.isEmpty()
        && StagingPrefix.findOwner(location.objectKey())
            .filter(prefix -> !prefix.getDataPackKey().equals(location.objectKey()))
            .isPresent();
  }

  /** Returns this file without bounds. Its row count is positive, so that no reader skips it. */
  DataFile withoutDescription() {
    return toBuilder().setRowCount(Math.max(1, rowCount)).setBounds(Bounds.UNKNOWN).build();
  }

  /** Returns the URI from which the rows were imported, whether in place or by conversion. */
  public Optional<String> findImportUri() {
    return location.isImported()
        ? Optional.of(location.objectKey())
        : Optional.of(sourceUri).filter(uri -> !uri.isEmpty());
  }

  /** Returns the name of a column inside the file, or empty if the file lacks the column. */
  public Optional<String> findColumnName(int columnId) {
    int index = columnIds.indexOf(columnId);
    if (index < 0) {
      return Optional.empty();
    }
    return Optional.of(
        importedNames.isEmpty() ? Column.getPhysicalName(columnId) : importedNames.get(index));
  }

  public byte[] toBytes() {
    return toProto().toByteArray();
  }

  public static DataFile fromBytes(byte[] bytes) {
    DataFile file = fromTrustedBytes(bytes);
    // The bytes may be a client's, whose malformed bounds must not reach a manifest.
    var _ = file.bounds.columns();
    // Nothing checks these against the rows, so only compaction may supply them.
    return file.toBuilder()
        .setPartials(List.of())
        .setDeletionVector(null)
        .setNullCount(0)
        .setOmitsBounds(false)
        .setPageIndexBytes(0)
        .setKeyIndex(null)
        .setEncoding(FileEncoding.PARQUET)
        .setResolution(Comparators.min(file.resolution, Resolution.WITHIN_FILE))
        .build();
  }

  /** Unlike {@link #fromBytes}, keeps what only compaction may supply. */
  public static DataFile fromTrustedBytes(byte[] bytes) {
    return fromProto(Messages.parse(TableProtos.DataFile.parser(), bytes));
  }

  public TableProtos.DataFile toProto() {
    var proto =
        TableProtos.DataFile.newBuilder()
            .setObjectKey(location.objectKey())
            .setOffset(location.offset())
            .setLength(location.length())
            .setChecksum(location.checksum())
            .setRowCount(rowCount)
            .setSchemaId(schemaId)
            .addAllColumnIds(columnIds)
            .addAllImportedNames(importedNames)
            .setSourceUri(sourceUri)
            .setDecodedBytes(decodedBytes)
            .setNullCount(nullCount)
            .setOmitsBounds(omitsBounds)
            .setPageIndexBytes(pageIndexBytes)
            .setIsBatch(isBatch())
            .setLevel(level)
            .setResolution(RESOLUTIONS.indexOf(resolution))
            .addAllImportIds(importIds)
            .addAllPartials(Lists.transform(partials, PartialAggregate::toProto))
            .addAllBounds(bounds.toProto());
    FileLocation.Tail tail = location.tail();
    if (tail != null) {
      proto
          .setTailLength(tail.length())
          .setTailChecksum(tail.checksum())
          .setBlockChecksums(tail.blockChecksums());
    }
    if (deletionVector != null) {
      proto.setDeletionVector(deletionVector.toProto());
    }
    if (keyIndex != null) {
      proto.setKeyIndex(keyIndex.toProto());
    }
    return proto.build();
  }

  public static DataFile fromProto(TableProtos.DataFile proto) {
    FileLocation.Tail tail =
        proto.getTailLength() == 0
            ? null
            : new FileLocation.Tail(
                proto.getTailLength(), proto.getTailChecksum(), proto.getBlockChecksums());
    return new DataFile(
        new FileLocation(
            proto.getObjectKey(), proto.getOffset(), proto.getLength(), proto.getChecksum(), tail),
        proto.getRowCount(),
        proto.getSchemaId(),
        proto.getColumnIdsList(),
        proto.getImportedNamesList(),
        Bounds.fromProto(proto.getBoundsList()),
        proto.getSourceUri(),
        proto.getDecodedBytes(),
        proto.getLevel(),
        proto.getImportIdsList(),
        Lists.transform(proto.getPartialsList(), PartialAggregate::fromProto),
        RESOLUTIONS.get(proto.getResolution()),
        proto.hasDeletionVector() ? DeletionVector.fromProto(proto.getDeletionVector()) : null,
        proto.getNullCount(),
        proto.getOmitsBounds(),
        proto.getPageIndexBytes(),
        proto.hasKeyIndex() ? StoredKeyIndex.fromProto(proto.getKeyIndex()) : null,
        proto.getIsBatch() ? FileEncoding.BATCH : FileEncoding.PARQUET);
  }

  /** In an unkeyed table, returns whether the file has rows that arrived late, and recently. */
  public boolean hasLateRows() {
    return level == LATE_ROWS_LEVEL || level == MERGED_LATE_ROWS_LEVEL;
  }
}
