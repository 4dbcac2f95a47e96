package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.util.ArrayList;
import java.util.List;

/**
 * A data pack that is never stored under {@code objectKey}. Its files move into the metadata pack,
 * so that a batch needs one PUT. See journal/embedded-files.md.
 */
public record AttachedPack(String objectKey, ByteString content) {

  /** Adds the files to {@code files}, and returns {@code changeSet} with their new locations. */
  ChangeSet embedFiles(ChangeSet changeSet, PackWriter pack, List<EmbeddedFile> files) {
    List<Change> changes = new ArrayList<>();
    for (Change change : changeSet.changes()) {
      changes.add(
          change.mapFiles(
              file -> {
                if (!file.location().objectKey().equals(objectKey)) {
                  return file;
                }
                files.add(embedFile(((Change.OnTable) change).target().name(), file, pack));
                return file.withLocation(files.getLast().location());
              }));
    }
    return new ChangeSet(changes, changeSet.readSet(), changeSet.message());
  }

  private EmbeddedFile embedFile(TableName table, DataFile file, PackWriter pack) {
    FileLocation source = file.location();
    ByteString bytes =
        content.substring(
            Math.toIntExact(source.offset()), Math.toIntExact(source.offset() + source.length()));
    Checksums.verify(bytes.asReadOnlyByteBuffer(), source.checksum(), source);
    FileLocation target =
        new FileLocation(
            pack.getPackId().getObjectKey(),
            pack.reserveBytes(bytes.size()),
            bytes.size(),
            source.checksum(),
            source.tail());
    return new EmbeddedFile(table, target, file.bounds(), bytes);
  }
}
