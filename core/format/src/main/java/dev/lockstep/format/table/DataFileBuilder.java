package dev.lockstep.format.table;

import dev.lockstep.format.filter.Bounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a {@link DataFile}, and keeps every field that is not set. Not thread-safe. */
public final class DataFileBuilder {
  private FileLocation location;
  private long rowCount;
  private final int schemaId;
  private final List<Integer> columnIds;
  private final List<String> importedNames;
  private Bounds bounds;
  private String sourceUri;
  private long decodedBytes;
  private int level;
  private List<Long> importIds;
  private List<PartialAggregate> partials;
  private Resolution resolution;
  private @Nullable DeletionVector deletionVector;
  private long nullCount;
  private @Nullable StoredKeyIndex keyIndex;
  private boolean omitsBounds;
  private int pageIndexBytes;
  private FileEncoding encoding;

  DataFileBuilder(DataFile file) {
    this.nullCount = file.nullCount();
    this.omitsBounds = file.omitsBounds();
    this.pageIndexBytes = file.pageIndexBytes();
    this.keyIndex = file.keyIndex();
    this.encoding = file.encoding();
    this.location = file.location();
    this.rowCount = file.rowCount();
    this.schemaId = file.schemaId();
    this.columnIds = file.columnIds();
    this.importedNames = file.importedNames();
    this.bounds = file.bounds();
    this.sourceUri = file.sourceUri();
    this.decodedBytes = file.decodedBytes();
    this.level = file.level();
    this.importIds = file.importIds();
    this.partials = file.partials();
    this.resolution = file.resolution();
    this.deletionVector = file.deletionVector();
  }

  public DataFileBuilder setLocation(FileLocation location) {
    this.location = location;
    return this;
  }

  public DataFileBuilder setEncoding(FileEncoding encoding) {
    this.encoding = encoding;
    return this;
  }

  public DataFileBuilder setRowCount(long rowCount) {
    this.rowCount = rowCount;
    return this;
  }

  public DataFileBuilder setBounds(Bounds bounds) {
    this.bounds = bounds;
    return this;
  }

  public DataFileBuilder setSourceUri(String sourceUri) {
    this.sourceUri = sourceUri;
    return this;
  }

  public DataFileBuilder setDecodedBytes(long decodedBytes) {
    this.decodedBytes = decodedBytes;
    return this;
  }

  public DataFileBuilder setLevel(int level) {
    this.level = level;
    return this;
  }

  public DataFileBuilder setImportIds(List<Long> importIds) {
    this.importIds = importIds;
    return this;
  }

  public DataFileBuilder setPartials(List<PartialAggregate> partials) {
    this.partials = partials;
    return this;
  }

  public DataFileBuilder setResolution(Resolution resolution) {
    this.resolution = resolution;
    return this;
  }

  public DataFileBuilder setDeletionVector(@Nullable DeletionVector deletionVector) {
    this.deletionVector = deletionVector;
    return this;
  }

  public DataFileBuilder setNullCount(long nullCount) {
    this.nullCount = nullCount;
    return this;
  }

  public DataFileBuilder setOmitsBounds(boolean omitsBounds) {
    this.omitsBounds = omitsBounds;
    return this;
  }

  public DataFileBuilder setKeyIndex(@Nullable StoredKeyIndex keyIndex) {
    this.keyIndex = keyIndex;
    return this;
  }

  public DataFileBuilder setPageIndexBytes(int pageIndexBytes) {
    this.pageIndexBytes = pageIndexBytes;
    return this;
  }

  public DataFile build() {

    return new DataFile(
        location,
        rowCount,
        schemaId,
        columnIds,
        importedNames,
        bounds,
        sourceUri,
        decodedBytes,
        level,
        importIds,
        partials,
        resolution,
        deletionVector,
        nullCount,
        omitsBounds,
        pageIndexBytes,
        keyIndex,
        encoding);
  }
}
