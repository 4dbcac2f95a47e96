package dev.lockstep.storeserver.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storeserver.disk.Database.Mutation;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.proto.DiskUsage;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.ScrubCursor;
import dev.lockstep.storeserver.proto.StoredPlacement;
import dev.lockstep.storeserver.proto.Watermarks;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The registers and contents in one data directory. Thread-safe, except that callers serialize the
 * updates of one key.
 *
 * <p>Index rows: {@code r shard key} holds a register, {@code c versionId} holds inline content or
 * an empty marker for a content file, {@code i shard} holds the store's id, {@code m shard} its
 * watermarks, {@code p} the placement, {@code l} the format, {@code s} the scrub cursor, and {@code
 * w processId} the number of writes of that process.
 */
public final class Disk implements AutoCloseable {
  /**
   * Larger content gets a file. That costs two more syncs, but the index rewrites its values about
   * nine times; see journal/store-replication.md.
   */
  private static final int MAX_INDEXED_CONTENT_BYTES = 16 << 10;

  private static final byte[] LAYOUT_KEY = {'l'};
  private static final String LAYOUT = "format 2";
  private static final byte[] PLACEMENT_KEY = {'p'};
  private static final byte[] SCRUB_CURSOR_KEY = {'s'};
  private static final int REGISTER_KEY_HEADER_BYTES = 1 + Integer.BYTES;

  private final Database database;
  private final ContentFiles files;

  private Disk(Database database, ContentFiles files) {
    this.database = database;
    this.files = files;
  }

  /** Opens or creates a data directory. */
  public static Disk open(Path directory) throws IOException {
    Files.createDirectories(directory);
    // The index goes first: its lock keeps a second process from deleting this one's files.
    Database database = new Database(directory.resolve("index"));
    try {
      Disk disk = new Disk(database, new ContentFiles(directory));
      ContentFiles.syncPath(directory);
      disk.files.deleteOrphans(versionId -> database.findValue(getContentKey(versionId)) != null);
      return disk;
    } catch (IOException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  public ContentFiles getFiles() {
    return files;
  }

  /** Completes with an error after which no write succeeds until the directory is reopened. */
  public CompletionStage<LockstepException> getFatalError() {
    return database.getFatalError();
  }

  public DiskUsage getUsage() {
    return database.getUsage();
  }

  /** Returns the position after the last durable write, if this instance has written. */
  public Optional<WritePosition> findWritePosition() {
    return database.findWritePosition();
  }

  /** Returns whether the directory has all writes up to {@code position}. */
  public boolean containsWrites(WritePosition position) {
    return database.containsWrites(position);
  }

  public Optional<StoredPlacement> findPlacement() {
    return Optional.ofNullable(database.findValue(PLACEMENT_KEY))
        .map(value -> parseRow(StoredPlacement.parser(), value));
  }

  /** Returns the member's position as releases before 0.6.0 recorded it, or a later format. */
  public Optional<String> findLayoutWithoutPlacement() {
    return Optional.ofNullable(database.findValue(LAYOUT_KEY))
        .map(value -> new String(value, UTF_8));
  }

  /** The shards that a split has added get the watermarks of those that had their keys. */
  public void putPlacement(StoredPlacement placement) {
    Optional<StoredPlacement> former = findPlacement();
    if (former.equals(Optional.of(placement))) {
      return;
    }
    List<Mutation> mutations = new ArrayList<>();
    mutations.add(new Mutation(PLACEMENT_KEY, placement.toByteArray()));
    mutations.add(new Mutation(LAYOUT_KEY, LAYOUT.getBytes(UTF_8)));
    int formerCount = former.orElse(placement).getPlacement().getShardsCount();
    for (int index = formerCount; index < placement.getPlacement().getShardsCount(); index++) {
      mutations.add(
          new Mutation(getWatermarksKey(index), getWatermarks(index % formerCount).toByteArray()));
    }
    database.commitMutations(mutations, DiskUsage.getDefaultInstance());
  }

  /** Returns an empty string if no id was stored. */
  public String getStoreId(int shardIndex) {
    byte[] value = database.findValue(getStoreIdKey(shardIndex));
    return value == null ? "" : new String(value, UTF_8);
  }

  public void putStoreId(int shardIndex, String storeId) {
    database.commitMutations(
        List.of(new Mutation(getStoreIdKey(shardIndex), storeId.getBytes(UTF_8))),
        DiskUsage.getDefaultInstance());
  }

  public Watermarks getWatermarks(int shardIndex) {
    byte[] value = database.findValue(getWatermarksKey(shardIndex));
    return value == null ? Watermarks.getDefaultInstance() : parseRow(Watermarks.parser(), value);
  }

  public void putWatermarks(int shardIndex, Watermarks watermarks) {
    database.commitMutations(
        List.of(new Mutation(getWatermarksKey(shardIndex), watermarks.toByteArray())),
        DiskUsage.getDefaultInstance());
  }

  public ScrubCursor getScrubCursor() {
    byte[] value = database.findValue(SCRUB_CURSOR_KEY);
    return value == null ? ScrubCursor.getDefaultInstance() : parseRow(ScrubCursor.parser(), value);
  }

  public void putScrubCursor(ScrubCursor cursor) {
    database.commitMutations(
        List.of(new Mutation(SCRUB_CURSOR_KEY, cursor.toByteArray())),
        DiskUsage.getDefaultInstance());
  }

  /** Returns the default instance for an unknown key. */
  public Register getRegister(int shardIndex, ByteString key) {
    byte[] value = database.findValue(getRegisterKey(shardIndex, key));
    return value == null ? Register.getDefaultInstance() : parseRow(Register.parser(), value);
  }

  /** Returns up to {@code limit} entries that start with {@code prefix}, from {@code startKey}. */
  public EntryPage scanRegisters(
      int shardIndex, ByteString prefix, ByteString startKey, int limit) {
    return scanRegisters(shardIndex, _ -> true, prefix, startKey, limit);
  }

  /** Returns only the keys of {@code shard}, which shares its rows with those split from it. */
  public EntryPage scanRegisters(Shard shard, ByteString prefix, ByteString startKey, int limit) {
    return scanRegisters(shard.diskIndex(), shard::containsKey, prefix, startKey, limit);
  }

  private EntryPage scanRegisters(
      int shardIndex,
      Predicate<ByteString> isIncluded,
      ByteString prefix,
      ByteString startKey,
      int limit) {
    EntryPage.Builder page = EntryPage.newBuilder();
    database.scanRange(
        getRegisterKey(shardIndex, Comparators.max(prefix, startKey, Keys.ORDER)),
        getRegisterKey(shardIndex, Keys.getPrefixEnd(prefix)),
        (rowKey, value) -> {
          int keyLength = rowKey.length - REGISTER_KEY_HEADER_BYTES;
          ByteString key = ByteString.copyFrom(rowKey, REGISTER_KEY_HEADER_BYTES, keyLength);
          if (!isIncluded.test(key)) {
            return true;
          }
          if (page.getEntriesCount() == limit) {
            page.setTruncated(true);
            return false;
          }
          page.addEntries(
              Entry.newBuilder().setKey(key).setRegister(parseRow(Register.parser(), value)));
          return true;
        });
    return page.build();
  }

  /**
   * Returns whether replacing {@code current} with {@code next} needs the content of the latter.
   */
  public static boolean needsContent(ObjectVersion current, ObjectVersion next) {
    return next.getExists() && !next.getId().equals(current.getId());
  }

  /**
   * Durably replaces a register and its content. The default instance removes the row.
   *
   * @param content required if {@link #needsContent}
   */
  public void replaceRegister(
      int shardIndex,
      ByteString key,
      Register current,
      Register next,
      @Nullable StagedContent content)
      throws IOException {
    ObjectVersion oldVersion = current.getVersion();
    ObjectVersion newVersion = next.getVersion();
    List<Mutation> mutations = new ArrayList<>();
    mutations.add(
        new Mutation(
            getRegisterKey(shardIndex, key),
            next.equals(Register.getDefaultInstance()) ? null : next.toByteArray()));
    if (needsContent(oldVersion, newVersion)) {
      mutations.add(storeContent(newVersion, content));
    }
    boolean isOldContentDropped =
        oldVersion.getExists() && !oldVersion.getId().equals(newVersion.getId());
    if (isOldContentDropped) {
      mutations.add(new Mutation(getContentKey(oldVersion.getId()), null));
    }
    database.commitMutations(
        mutations,
        DiskUsage.newBuilder()
            .setObjectCount((newVersion.getExists() ? 1 : 0) - (oldVersion.getExists() ? 1 : 0))
            .setStoredBytes(newVersion.getSize() - oldVersion.getSize())
            .build());
    if (isOldContentDropped && oldVersion.getSize() > MAX_INDEXED_CONTENT_BYTES) {
      files.deleteFile(oldVersion.getId());
    }
  }

  /** Reads the whole copy of {@code version}. A read error counts as damage. */
  public boolean hasIntactContent(ObjectVersion version) {
    return hasIntactContent(version, _ -> {});
  }

  /** Also calls {@code rateLimiter} with the byte count of each read. */
  public boolean hasIntactContent(ObjectVersion version, IntConsumer rateLimiter) {
    ByteSource content =
        new ByteSource() {
          @Override
          public InputStream openStream() throws IOException {
            return new FilterInputStream(
                openContent(version, 0, version.getSize()).orElseThrow(EOFException::new)) {
              @Override
              public int read(byte[] target, int offset, int maxLength) throws IOException {
                int length = super.read(target, offset, maxLength);
                rateLimiter.accept(Math.max(length, 0));
                return length;
              }
            };
          }
        };
    try {
      return ContentChecksums.isIntact(version, content);
    } catch (IOException e) {
      return false;
    } catch (LockstepException e) {
      // The index verifies the content that it holds with checksums of its own.
      if (Database.isCorruption(e)) {
        return false;
      }
      throw e;
    }
  }

  /** Durably replaces the copy of a version that a register references. */
  public void replaceContent(ObjectVersion version, StagedContent content) throws IOException {
    database.commitMutations(
        List.of(storeContent(version, content)), DiskUsage.getDefaultInstance());
  }

  /** Opens a range of the content of {@code version}, or returns empty if it is not here. */
  public Optional<InputStream> openContent(ObjectVersion version, long offset, long length)
      throws IOException {
    byte[] content = database.findValue(getContentKey(version.getId()));
    if (content != null && content.length == version.getSize()) {
      return Optional.of(new ByteArrayInputStream(content, (int) offset, (int) length));
    }
    return files.openFile(version, offset).map(input -> ByteStreams.limit(input, length));
  }

  @Override
  public void close() {
    database.close();
  }

  private Mutation storeContent(ObjectVersion version, @Nullable StagedContent content)
      throws IOException {
    if (content == null || content.size() != version.getSize()) {
      throw new IOException("version %s has no content of its size".formatted(version.getId()));
    }
    byte[] contentKey = getContentKey(version.getId());
    return switch (content) {
      case StagedContent.Inline(ByteString bytes) when bytes.size() <= MAX_INDEXED_CONTENT_BYTES ->
          new Mutation(contentKey, bytes.toByteArray());
      case StagedContent.Inline(ByteString bytes) -> {
        files.writeFile(version.getId(), bytes);
        yield new Mutation(contentKey, new byte[0]);
      }
      case StagedContent.Spilled spilled -> {
        files.publishFile(version.getId(), spilled.file());
        yield new Mutation(contentKey, new byte[0]);
      }
    };
  }

  private static <T> T parseRow(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] getRegisterKey(int shardIndex, ByteString key) {
    ByteBuffer buffer = ByteBuffer.allocate(REGISTER_KEY_HEADER_BYTES + key.size());
    key.copyTo(buffer.put((byte) 'r').putInt(shardIndex));
    return buffer.array();
  }

  private static byte[] getStoreIdKey(int shardIndex) {
    return ("i" + shardIndex).getBytes(UTF_8);
  }

  private static byte[] getWatermarksKey(int shardIndex) {
    return ("m" + shardIndex).getBytes(UTF_8);
  }

  private static byte[] getContentKey(String versionId) {
    return ("c" + versionId).getBytes(UTF_8);
  }
}
