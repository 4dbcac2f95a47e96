package dev.lockstep.storeserver.disk;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Content that was received in full but that no register references yet. */
public sealed interface StagedContent extends AutoCloseable {
  /** Content up to this size is stored in the index. Part of the disk format. */
  int MAX_INLINE_BYTES = 512 << 10;

  long size();

  ByteSource asByteSource();

  @Override
  void close() throws IOException;

  /** Small content, in memory. */
  record Inline(ByteString bytes) implements StagedContent {
    @Override
    public long size() {
      return bytes.size();
    }

    @Override
    public ByteSource asByteSource() {
      return new ByteSource() {
        @Override
        public InputStream openStream() {
          return bytes.newInput();
        }
      };
    }

    @Override
    public void close() {}
  }

  /** Large content, in a file that is deleted on close. */
  record Spilled(Path file, long size) implements StagedContent {
    @Override
    public ByteSource asByteSource() {
      return MoreFiles.asByteSource(file);
    }

    @Override
    public void close() throws IOException {
      Files.deleteIfExists(file);
    }
  }
}
