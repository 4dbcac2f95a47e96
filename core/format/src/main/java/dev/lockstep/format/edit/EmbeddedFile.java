package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.FileLocation;

/** A data file of {@code table} that is stored in a metadata pack. */
public record EmbeddedFile(TableName table, EncodedContent description, ByteString content) {
  /** The result has no tail. */
  public FileLocation location() {
    return new FileLocation(
        description.getObjectKey(),
        description.getOffset(),
        description.getFileBytes(),
        description.getChecksum(),
        /* tail= */ null);
  }

  /** Decodes the description. */
  public Bounds bounds() {
    return description.decode().getBounds();
  }
}
