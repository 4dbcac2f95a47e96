package dev.lockstep.peer;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.lockstep.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.atomic.LongAdder;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/**
 * Iceberg's I/O over the same store client that Lockstep uses. Each file takes one request, without
 * the HEAD requests of S3FileIO. Metadata files are cached, written ones too. Nothing is deleted.
 */
final class StoreFileIo implements FileIO {
  private static final long MAX_CACHED_BYTES = 1L << 30;

  private static final String MANIFEST_LIST_MARKER = "/metadata/snap-";

  private final ObjectStore store;
  private final LoadingCache<String, byte[]> metadataFiles;
  private final LongAdder metadataBytesWritten = new LongAdder();

  StoreFileIo(ObjectStore store) {
    this.store = store;
    this.metadataFiles =
        Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_BYTES)
            .<String, byte[]>weigher((_, content) -> content.length)
            .build(store::getObject);
  }

  long getMetadataBytesWritten() {
    return metadataBytesWritten.sum();
  }

  /**
   * Uploads a cached file. Call it for a manifest list, which is not uploaded when it is written:
   * most are superseded before their commit, and the last can go in parallel with the table
   * metadata.
   */
  void uploadMetadataFile(String location) {
    byte[] content = metadataFiles.get(location);
    putFile(location, content);
    metadataBytesWritten.add(content.length);
  }

  /** Uploads a file without caching it. */
  void putFile(String location, byte[] content) {
    store.putIfAbsent(location.substring(store.getLocation().toString().length()), content);
  }

  @Override
  public InputFile newInputFile(String location) {
    return new InMemoryInputFile(location, metadataFiles.get(location));
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new InMemoryOutputFile(location) {
      @Override
      public PositionOutputStream createOrOverwrite() {
        return new UploadingStream(location);
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  @Override
  public void deleteFile(String location) {
    metadataFiles.invalidate(location);
  }

  private final class UploadingStream extends PositionOutputStream {
    private final String location;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private boolean isClosed;

    UploadingStream(String location) {
      this.location = location;
    }

    @Override
    public long getPos() {
      return buffer.size();
    }

    @Override
    public void write(int value) {
      buffer.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      buffer.write(bytes, offset, length);
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        byte[] content = buffer.toByteArray();
        metadataFiles.put(location, content);
        if (!location.contains(MANIFEST_LIST_MARKER)) {
          uploadMetadataFile(location);
        }
      }
    }
  }
}
