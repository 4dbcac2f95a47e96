package dev.lockstep.storeserver.replication;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closeables;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of a version with checksums. Each block comes from a member that has it intact. */
final class VerifiedContent extends InputStream {
  private final ContentSources sources;
  private final ObjectVersion version;
  private final long endOffset;
  private final int blockSize;
  private final byte[] block;

  /** The first member is the source of {@link #input}. */
  private final List<Member> members;

  private @Nullable InputStream input;
  private long position;
  private long blockIndex = -1;

  VerifiedContent(ContentSources sources, ObjectVersion version, long offset, long length) {
    this.sources = sources;
    this.version = version;
    this.position = offset;
    this.endOffset = offset + length;
    this.blockSize = ContentChecksums.getBlockSize(version.getSize());
    this.block = new byte[(int) Math.min(blockSize, version.getSize())];
    this.members = new ArrayList<>(sources.getMembers());
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int targetOffset, int maxLength) throws IOException {
    if (position == endOffset) {
      return maxLength == 0 ? 0 : -1;
    }
    if (blockIndex != position / blockSize) {
      loadBlock((int) (position / blockSize));
    }
    int blockOffset = (int) (position % blockSize);
    int length = (int) Math.min(Math.min(maxLength, blockSize - blockOffset), endOffset - position);
    System.arraycopy(block, blockOffset, target, targetOffset, length);
    position += length;
    return length;
  }

  @Override
  public void close() throws IOException {
    InputStream openInput = input;
    input = null;
    if (openInput != null) {
      openInput.close();
    }
  }

  private void loadBlock(int index) throws IOException {
    long offset = (long) index * blockSize;
    int length = (int) Math.min(blockSize, version.getSize() - offset);
    boolean hasDamagedCopy = false;
    boolean hasFailedMember = false;
    for (int attemptCount = 0; attemptCount < members.size(); attemptCount++) {
      Member member = members.getFirst();
      try {
        if (input == null) {
          long alignedEnd =
              Math.min(version.getSize(), Math.ceilDiv(endOffset, blockSize) * blockSize);
          input = sources.openCopy(member, offset, alignedEnd - offset).orElse(null);
        }
        if (input != null) {
          ByteStreams.readFully(input, block, 0, length);
          if (ContentChecksums.computeChecksum(block, length) == version.getBlockChecksums(index)) {
            blockIndex = index;
            return;
          }
          hasDamagedCopy = true;
          sources.reportBadCopy(member);
        }
      } catch (IOException | RuntimeException e) {
        hasFailedMember = true;
        sources.reportFailure(member, e);
      }
      Closeables.closeQuietly(input);
      input = null;
      Collections.rotate(members, -1);
    }
    if (hasDamagedCopy && !hasFailedMember) {
      throw new DamagedContentException(version.getId(), offset);
    }
    throw sources.createUnavailableError();
  }
}
