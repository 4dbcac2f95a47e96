package dev.lockstep.format.table;

import static dev.lockstep.format.proto.TableProtos.FileEntry.CONTENT_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.FileEntry.EPOCH_SECOND_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.FileEntry.ID_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.FileEntry.OBJECT_VERSION_OFFSET_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.FileEntry.POSITION_OFFSET_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.FileEntry.SEQUENCE_OFFSET_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.FileEntry.WRITE_SEQUENCE_OFFSET_FIELD_NUMBER;

import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.Node;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** What adding and removing a {@link FileEntry} need to know, mostly without decoding it. */
public sealed interface LazyEntry {
  static LazyEntry of(FileEntry entry) {
    return new Decoded(entry);
  }

  /** The result is valid as long as {@code node} is. */
  static Stored parse(Node node) {
    long id = 0;
    long sequenceOffset = 0;
    long positionOffset = 0;
    long objectVersionOffset = 0;
    long writeSequenceOffset = 0;
    EncodedContent content = null;
    for (MessageReader message = node.openPayload(); message.hasRemaining(); ) {
      switch (message.readFieldNumber()) {
        case ID_FIELD_NUMBER -> id = message.readVarint();
        case SEQUENCE_OFFSET_FIELD_NUMBER -> sequenceOffset = message.readSigned();
        case POSITION_OFFSET_FIELD_NUMBER -> positionOffset = message.readSigned();
        case OBJECT_VERSION_OFFSET_FIELD_NUMBER -> objectVersionOffset = message.readVarint();
        case CONTENT_FIELD_NUMBER -> content = EncodedContent.parse(message.readMessage());
        case WRITE_SEQUENCE_OFFSET_FIELD_NUMBER -> writeSequenceOffset = message.readVarint();
        default -> message.skipValue();
      }
    }
    if (content == null) {
      throw Messages.createUnknownKindError("EntryContent");
    }
    return new Stored(
        new FileEntry.Key(id - positionOffset, id),
        id - sequenceOffset,
        Sequences.getVersion(id) - objectVersionOffset,
        id - sequenceOffset - writeSequenceOffset,
        content,
        node);
  }

  /** Writes the fields that {@link FileEntry#toProto} gives the entry of a user's commit. */
  static void writeUserEntry(
      MessageWriter message,
      long id,
      long objectVersion,
      EncodedContent content,
      long epochSecond) {
    int valueStart =
        message
            .writeUnsigned(ID_FIELD_NUMBER, id)
            .writeUnsigned(
                OBJECT_VERSION_OFFSET_FIELD_NUMBER, Sequences.getVersion(id) - objectVersion)
            .startDelimited(CONTENT_FIELD_NUMBER);
    content.writeFields(message);
    message.finishDelimited(valueStart);
    message.writeUnsigned(EPOCH_SECOND_FIELD_NUMBER, epochSecond);
  }

  FileEntry.Key key();

  long objectVersion();

  long writeSequence();

  /** See {@link FileEntry#isBacklog}. */
  boolean isBacklog();

  /** Returns false for a file that has its own object. */
  boolean isPackedOrPredicate();

  /** Returns whether the entry has the file {@code location}, or like that has none. */
  boolean hasLocation(Optional<FileLocation> location);

  /** Passes the key and the first version of the object of each referenced file. */
  void visitObjects(ObjLongConsumer<String> visitor);

  FileEntry decode();

  record Decoded(FileEntry entry) implements LazyEntry {
    @Override
    public FileEntry decode() {
      return entry;
    }

    @Override
    public FileEntry.Key key() {
      return entry.getKey();
    }

    @Override
    public long objectVersion() {
      return entry.objectVersion();
    }

    @Override
    public long writeSequence() {
      return entry.writeSequence();
    }

    @Override
    public boolean isBacklog() {
      return entry.isBacklog();
    }

    @Override
    public boolean isPackedOrPredicate() {
      return entry.content().findFile().map(file -> file.location().isPacked()).orElse(true);
    }

    @Override
    public boolean hasLocation(Optional<FileLocation> location) {
      return entry.content().findFile().map(DataFile::location).equals(location);
    }

    @Override
    public void visitObjects(ObjLongConsumer<String> visitor) {
      entry
          .listFiles()
          .forEach(file -> visitor.accept(file.location().objectKey(), file.objectVersion()));
    }
  }

  record Stored(
      FileEntry.Key key,
      long sequence,
      long objectVersion,
      long writeSequence,
      EncodedContent content,
      Node node)
      implements LazyEntry {
    @Override
    public boolean isBacklog() {
      return sequence == key.id() && content.isBacklog();
    }

    @Override
    public boolean isPackedOrPredicate() {
      return content.isPackedOrPredicate();
    }

    @Override
    public boolean hasLocation(Optional<FileLocation> location) {
      return content.getObjectKey().equals(location.isPresent() ? location.get().objectKey() : "")
          && of(decode()).hasLocation(location);
    }

    @Override
    public void visitObjects(ObjLongConsumer<String> visitor) {
      content.visitObjects(objectVersion, visitor);
    }

    @Override
    public FileEntry decode() {
      return node.decode(TableManifest.ENTRY_CODEC);
    }
  }
}
