package dev.lockstep.iceberg.export;

/** A complete export: the URI and the content of its Iceberg table metadata file. */
public record TableExport(String metadataLocation, String metadataJson) {
  /** The table and namespace property that holds the Lockstep version. */
  public static final String VERSION_PROPERTY = "lockstep.version";
}
