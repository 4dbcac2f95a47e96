package dev.lockstep.format.edit;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.EncodedContents;
import java.util.ArrayList;
import java.util.List;

/**
 * A data pack that is never stored under {@code objectKey}. Its files move into the metadata pack,
 * so that a batch needs one PUT. See journal/embedded-files.md.
 */
public record AttachedPack(String objectKey, ByteString content) {

  /** Checks the files of {@code changeSet}. {@link #embedFiles} is in the serial section. */
  public void verifyFiles(ChangeSet changeSet) {
    for (Change change : changeSet.changes()) {
      for (EncodedContent file : EncodedContents.listEncoded(change.listContents())) {
        if (file.getObjectKey().equals(objectKey)) {
          Checksums.verify(getBytes(file).asReadOnlyByteBuffer(), file.getChecksum(), objectKey);
        }
      }
    }
  }

  private ByteString getBytes(EncodedContent file) {
    return content.substring(
        Math.toIntExact(file.getOffset()), Math.toIntExact(file.getOffset() + file.getFileBytes()));
  }

  /** Adds the files to {@code files}, and returns {@code changeSet} with their new locations. */
  ChangeSet embedFiles(ChangeSet changeSet, PackWriter pack, List<EmbeddedFile> files) {
    String packKey = pack.getPackId().getObjectKey();
    FeatureSet features = changeSet.getRequiredFeatures();
    List<Change> changes = new ArrayList<>(changeSet.changes().size());
    for (Change change : changeSet.changes()) {
      List<EncodedContent> contents =
          new ArrayList<>(EncodedContents.listEncoded(change.listContents()));
      for (int index = 0; index < contents.size(); index++) {
        EncodedContent file = contents.get(index);
        if (file.getObjectKey().equals(objectKey)) {
          ByteString bytes = getBytes(file);
          EncodedContent moved = file.moveFile(packKey, pack.reserveBytes(bytes.size()));
          files.add(new EmbeddedFile(((Change.OnTable) change).target().name(), moved, bytes));
          contents.set(index, moved);
        }
      }
      changes.add(change.withContents(new EncodedContents(contents, features)));
    }
    return new ChangeSet(changes, changeSet.readSet(), changeSet.message());
  }
}
