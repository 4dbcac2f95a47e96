package dev.lockstep.peer;

import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.common.Futures;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.jspecify.annotations.Nullable;

/**
 * The writers' view of a table. An Iceberg commit only stages a metadata file here; {@link
 * NessieBranch} then publishes the files of several tables at once. The caller holds the commit
 * lock of the dataset from staging to publishing.
 */
final class WritableTable implements TableOperations {
  /** Snapshots expire with each commit, which keeps the metadata file as small as it can be. */
  private static final int RETAINED_SNAPSHOT_COUNT = 5;

  private static final Map<String, String> PROPERTIES =
      Map.of(
          TableProperties.FORMAT_VERSION, "2", TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1");

  private final TableSpec spec;
  private final StoreFileIo io;
  private final LongSupplier versionSupplier;
  private volatile TableMetadata published;
  private volatile TableMetadata staged;
  private volatile @Nullable String contentId;

  /**
   * Stages a new, empty table.
   *
   * @param versionSupplier the dataset version that a staged metadata file belongs to
   */
  WritableTable(TableSpec spec, String location, StoreFileIo io, LongSupplier versionSupplier) {
    this.spec = spec;
    this.io = io;
    this.versionSupplier = versionSupplier;
    this.published =
        writeMetadata(
            io,
            versionSupplier.getAsLong(),
            TableMetadata.newTableMetadata(
                IcebergSchemas.createSchema(spec.shape(), spec.shape().columns()),
                PartitionSpec.unpartitioned(),
                location,
                PROPERTIES));
    this.staged = published;
  }

  /** Returns the dataset version in the name of a metadata file. */
  static long parseVersion(String metadataLocation) {
    int start = metadataLocation.lastIndexOf('/') + 1;
    return Long.parseLong(metadataLocation.substring(start, metadataLocation.indexOf('-', start)));
  }

  TableSpec getSpec() {
    return spec;
  }

  Table asTable() {
    return new BaseTable(this, spec.getQualifiedName(), _ -> {});
  }

  String createDataLocation() {
    return locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
  }

  TableMetadata getStaged() {
    return staged;
  }

  @Nullable String getContentId() {
    return contentId;
  }

  void markPublished(@Nullable String newContentId) {
    published = staged;
    if (newContentId != null) {
      contentId = newContentId;
    }
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    Future<?> listUpload =
        CompletableFuture.runAsync(
            () -> io.uploadMetadataFile(updated.currentSnapshot().manifestListLocation()),
            Futures.VIRTUAL_THREADS);
    List<Snapshot> snapshots = updated.snapshots();
    List<Snapshot> expired =
        snapshots.subList(0, Math.max(0, snapshots.size() - RETAINED_SNAPSHOT_COUNT));
    staged =
        writeMetadata(
            io,
            versionSupplier.getAsLong(),
            TableMetadata.buildFrom(updated).removeSnapshots(expired).build());
    Futures.await(listUpload);
  }

  /** Returns the published metadata, on which other writers prepare their manifests meanwhile. */
  @Override
  public TableMetadata current() {
    return published;
  }

  @Override
  public TableMetadata refresh() {
    return published;
  }

  @Override
  public FileIO io() {
    return io;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return published.location() + "/metadata/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(published.location(), Map.of());
  }

  private static TableMetadata writeMetadata(FileIO io, long version, TableMetadata metadata) {
    String location =
        "%s/metadata/%d-%s.metadata.json"
            .formatted(metadata.location(), version, UUID.randomUUID());
    TableMetadataParser.overwrite(metadata, io.newOutputFile(location));
    return TableMetadata.buildFrom(metadata)
        .discardChanges()
        .withMetadataLocation(location)
        .build();
  }
}
