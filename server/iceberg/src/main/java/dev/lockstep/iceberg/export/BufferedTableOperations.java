package dev.lockstep.iceberg.export;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;

/** Lets the Iceberg library commit to memory, so that the caller uploads the resulting files. */
final class BufferedTableOperations implements TableOperations, FileIO {
  private final Map<String, InMemoryOutputFile> filesByName = new ConcurrentHashMap<>();
  private volatile TableMetadata metadata;

  BufferedTableOperations(TableMetadata metadata) {
    this.metadata = metadata;
  }

  /** Returns the content of each file, by its name relative to the table's location. */
  Map<String, byte[]> getFilesByName() {
    return Maps.transformValues(filesByName, InMemoryOutputFile::toByteArray);
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    metadata = updated;
  }

  @Override
  public FileIO io() {
    return this;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return metadata.location() + "/" + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), metadata.properties());
  }

  @Override
  public InputFile newInputFile(String location) {
    return requireNonNull(filesByName.get(getFileName(location)), location).toInputFile();
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return filesByName.computeIfAbsent(
        getFileName(location), _ -> new InMemoryOutputFile(location));
  }

  @Override
  public void deleteFile(String location) {
    filesByName.remove(getFileName(location));
  }

  private static String getFileName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }
}
