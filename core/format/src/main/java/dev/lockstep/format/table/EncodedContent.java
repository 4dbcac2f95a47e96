package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.format.proto.TableProtos.DataFile.BLOCK_CHECKSUMS_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.BOUNDS_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.CHECKSUM_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.COLUMN_IDS_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.DECODED_BYTES_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.IMPORTED_NAMES_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.LENGTH_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.OBJECT_KEY_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.DataFile.OFFSET_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.EntryContent.EQUALITY_DELETE_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.EntryContent.PREDICATE_DELETE_FIELD_NUMBER;
import static dev.lockstep.format.proto.TableProtos.EntryContent.ROWS_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.proto.TableProtos;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EntryContent} as its writer encoded it. The sequencer reads only its kind and the
 * location of its file, and copies the rest. See journal/byte-manifests.md. Thread-safe.
 */
public final class EncodedContent {
  private static final int MAX_HEADER_BYTES = 128;

  private final int kind;
  private final byte[] array;

  // The range of the predicate, or of the file's fields after its object key and offset.
  private final int bodyStart;
  private final int bodyEnd;

  /** Empty for a predicate. */
  private final String objectKey;

  private final long offset;
  private final FileFields fields;

  // Racing threads compute equal values, whose fields are final.
  private @Nullable EntryContent decoded;

  /** {@code isPlain} is false unless the file is known to reference no other. */
  private record FileFields(long length, int checksum, boolean hasDecodedBytes, boolean isPlain) {
    static final FileFields NONE = new FileFields(0, 0, false, true);
  }

  private EncodedContent(
      int kind,
      byte[] array,
      int bodyStart,
      int bodyEnd,
      String objectKey,
      long offset,
      FileFields fields) {
    this.kind = kind;
    this.array = array;
    this.bodyStart = bodyStart;
    this.bodyEnd = bodyEnd;
    this.objectKey = objectKey;
    this.offset = offset;
    this.fields = fields;
  }

  public static EncodedContent of(EntryContent content) {
    byte[] bytes = content.toProto().toByteArray();
    EncodedContent encoded = parse(new MessageReader(bytes, 0, bytes.length));
    encoded.decoded = content;
    return encoded;
  }

  /** The result is a view of the array of {@code message}. */
  public static EncodedContent parse(MessageReader message) {
    int kind = message.hasRemaining() ? message.readFieldNumber() : 0;
    return switch (kind) {
      case ROWS_FIELD_NUMBER, EQUALITY_DELETE_FIELD_NUMBER ->
          parseFile(kind, message.readMessage());
      case PREDICATE_DELETE_FIELD_NUMBER -> {
        int start = message.skipDelimited();
        yield new EncodedContent(
            kind, message.getArray(), start, message.getPosition(), "", 0, FileFields.NONE);
      }
      default -> throw Messages.createUnknownKindError("EntryContent");
    };
  }

  private static EncodedContent parseFile(int kind, MessageReader file) {
    String objectKey = "";
    long offset = 0;
    long length = 0;
    int checksum = 0;
    boolean hasDecodedBytes = false;
    boolean isPlain = true;
    int bodyStart = file.getPosition();
    while (file.hasRemaining()) {
      int fieldStart = file.getPosition();
      int fieldNumber = file.readFieldNumber();
      switch (fieldNumber) {
        case OBJECT_KEY_FIELD_NUMBER -> objectKey = file.readString();
        case OFFSET_FIELD_NUMBER -> offset = file.readVarint();
        case LENGTH_FIELD_NUMBER -> length = file.readVarint();
        case CHECKSUM_FIELD_NUMBER -> checksum = file.readFixed32();
        case DECODED_BYTES_FIELD_NUMBER -> hasDecodedBytes = file.readVarint() != 0;
        case COLUMN_IDS_FIELD_NUMBER,
            BOUNDS_FIELD_NUMBER,
            IMPORTED_NAMES_FIELD_NUMBER,
            BLOCK_CHECKSUMS_FIELD_NUMBER ->
            file.skipValue();
        default -> {
          // Only DataFile.listFiles knows which of the other messages reference objects.
          isPlain &= !file.isLengthDelimited();
          file.skipValue();
        }
      }
      if (fieldNumber <= OFFSET_FIELD_NUMBER) {
        checkState(fieldStart == bodyStart, "the fields of objectKey=%s are unordered", objectKey);
        bodyStart = file.getPosition();
      }
    }
    return new EncodedContent(
        kind,
        file.getArray(),
        bodyStart,
        file.getEnd(),
        objectKey,
        offset,
        new FileFields(length, checksum, hasDecodedBytes, isPlain));
  }

  public boolean hasFile() {
    return kind != PREDICATE_DELETE_FIELD_NUMBER;
  }

  public boolean isDelete() {
    return kind != ROWS_FIELD_NUMBER;
  }

  boolean isPackedOrPredicate() {
    return !hasFile() || FileLocation.isPacked(objectKey);
  }

  /** Returns whether a user's entry with this content awaits its first compaction. */
  boolean isBacklog() {
    return isDelete() || FileLocation.isPacked(objectKey);
  }

  /** Returns the {@link FileEntry#epochSecond} of a user's entry that is added at that time. */
  public long getEntryTime(long epochSecond) {
    return isDelete() || !isBacklog() || mayHaveClientDescription() ? epochSecond : 0;
  }

  /** Returns whether this is a file of the data pack {@code packKey} that references no other. */
  public boolean isPlainFileOfDataPack(String packKey) {
    return fields.isPlain
        && objectKey.equals(packKey)
        && packKey.startsWith(StagingPrefix.ROOT)
        && packKey.endsWith(StagingPrefix.DATA_PACK_SUFFIX);
  }

  /** Writes a predicate or a plain file without its object key, for {@link #readMovable}. */
  public void writeMovable(MessageWriter output) {
    output
        .writeRawVarint(kind)
        .writeRawVarint(offset)
        .writeRawVarint(bodyEnd - bodyStart)
        .writeRawBytes(array, bodyStart, bodyEnd);
  }

  /**
   * Returns a view whose file is in {@code packKey}, {@code packOffset} bytes later than it was. It
   * lacks the file's length and checksum.
   */
  public static EncodedContent readMovable(MessageReader input, String packKey, long packOffset) {
    int kind = (int) input.readVarint();
    long offset = input.readVarint();
    int start = input.skipDelimited();
    boolean hasFile = kind != PREDICATE_DELETE_FIELD_NUMBER;
    return new EncodedContent(
        kind,
        input.getArray(),
        start,
        input.getPosition(),
        hasFile ? packKey : "",
        hasFile ? packOffset + offset : 0,
        FileFields.NONE);
  }

  /** See {@link DataFile#mayHaveClientDescription}. */
  private boolean mayHaveClientDescription() {
    return !fields.hasDecodedBytes
        && objectKey.startsWith(StagingPrefix.ROOT)
        && !objectKey.endsWith(StagingPrefix.DATA_PACK_SUFFIX)
        && decode().findFile().orElseThrow().mayHaveClientDescription();
  }

  /** Passes the key and the first version of the object of each referenced file. */
  void visitObjects(long objectVersion, ObjLongConsumer<String> visitor) {
    if (!fields.isPlain) {
      for (FileReference file : decode().findFile().orElseThrow().listFiles(objectVersion)) {
        visitor.accept(file.location().objectKey(), file.objectVersion());
      }
    } else if (hasFile()) {
      visitor.accept(objectKey, objectVersion);
    }
  }

  /** Returns an empty string for a predicate. */
  public String getObjectKey() {
    return objectKey;
  }

  public long getOffset() {
    return offset;
  }

  public long getFileBytes() {
    return fields.length;
  }

  public int getChecksum() {
    return fields.checksum;
  }

  /** Returns about the size of the encoded content. */
  public int getEncodedBytes() {
    return bodyEnd - bodyStart + objectKey.length();
  }

  /** Returns the same file at another location. */
  public EncodedContent moveFile(String newObjectKey, long newOffset) {
    checkState(hasFile(), "a predicate has no file");
    return new EncodedContent(kind, array, bodyStart, bodyEnd, newObjectKey, newOffset, fields);
  }

  /** Writes the fields of the {@code EntryContent} message. */
  public void writeFields(MessageWriter message) {
    int valueStart = message.startDelimited(kind);
    message
        .writeString(OBJECT_KEY_FIELD_NUMBER, objectKey)
        .writeUnsigned(OFFSET_FIELD_NUMBER, offset)
        .writeRawBytes(array, bodyStart, bodyEnd)
        .finishDelimited(valueStart);
  }

  public EntryContent decode() {
    EntryContent content = decoded;
    if (content == null) {
      MessageWriter message = new MessageWriter(getEncodedBytes() + MAX_HEADER_BYTES);
      writeFields(message);
      ByteString bytes = message.toByteString();
      content = EntryContent.fromProto(Messages.parse(TableProtos.EntryContent.parser(), bytes));
      decoded = content;
    }
    return content;
  }
}
