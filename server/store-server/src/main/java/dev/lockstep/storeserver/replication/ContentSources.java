package dev.lockstep.storeserver.replication;

import com.google.common.collect.Maps;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies of one version's content. A member whose copy is bad is asked to replace it. */
final class ContentSources {
  private static final Logger LOG = LoggerFactory.getLogger(ContentSources.class);

  private final List<Member> members;
  private final Shard shard;
  private final ByteString key;
  private final ObjectVersion version;

  ContentSources(List<Member> members, Shard shard, ByteString key, ObjectVersion version) {
    this(Optional.empty(), members, shard, key, version);
  }

  /**
   * Asks {@code holder} first, which is known to have the content, and the others by their cost.
   */
  ContentSources(
      Optional<Member> holder,
      List<Member> members,
      Shard shard,
      ByteString key,
      ObjectVersion version) {
    // The costs change during a sort.
    Map<Member, Integer> costs = Maps.toMap(members, Member::estimateCost);
    this.members =
        Stream.concat(
                holder.stream(),
                costs.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey))
            .distinct()
            .toList();
    this.shard = shard;
    this.key = key;
    this.version = version;
  }

  List<Member> getMembers() {
    return members;
  }

  InputStream openContent(long offset, long length) {
    return ContentChecksums.hasChecksums(version)
        ? new VerifiedContent(this, version, offset, length)
        : openUnverifiedContent(offset, length);
  }

  /** Copies the content to this member's staging area. */
  StagedContent fetchContent(ContentFiles files) throws IOException {
    if (version.getSize() > StagedContent.MAX_INLINE_BYTES) {
      Optional<StagedContent> staged = files.linkStagedContent(version);
      if (staged.isPresent()) {
        return staged.get();
      }
    }
    Optional<StagedContent> intactContent = fetchIntactContent(files);
    return intactContent.isPresent() ? intactContent.get() : fetchUnverifiedContent(files);
  }

  /** Returns empty if the version has no checksums and no copy matches its ETag. */
  Optional<StagedContent> fetchIntactContent(ContentFiles files) throws IOException {
    if (ContentChecksums.hasChecksums(version)) {
      return Optional.of(stageContent(openContent(0, version.getSize()), files));
    }
    for (Member member : members) {
      try {
        Optional<InputStream> input = openCopy(member, 0, version.getSize());
        if (input.isPresent()) {
          StagedContent content = stageContent(input.get(), files);
          if (ContentChecksums.isIntact(version, content.asByteSource())) {
            return Optional.of(content);
          }
          content.close();
          reportBadCopy(member);
        }
      } catch (IOException | RuntimeException e) {
        reportFailure(member, e);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the block checksums of a copy that matches the ETag, for a version that has none. They
   * are empty if the ETag cannot tell whether a copy is intact.
   */
  List<Integer> deriveChecksums() throws DamagedContentException {
    boolean hasDamagedCopy = false;
    boolean hasFailedMember = false;
    for (Member member : members) {
      try {
        ByteSource copy = new Copy(member, 0, version.getSize());
        // In this order, damage between the two reads cannot pass for content.
        List<Integer> checksums = ContentChecksums.computeChecksums(copy, version.getSize());
        if (ContentChecksums.isIntact(version, copy)) {
          return checksums;
        }
        hasDamagedCopy = true;
        reportBadCopy(member);
      } catch (IOException | RuntimeException e) {
        hasFailedMember = true;
        reportFailure(member, e);
      }
    }
    if (hasDamagedCopy && !ContentChecksums.hasConclusiveEtag(version)) {
      return List.of();
    }
    if (hasFailedMember) {
      throw createUnavailableError();
    }
    throw new DamagedContentException(version.getId());
  }

  /** A range of one member's copy. */
  private final class Copy extends ByteSource {
    private final Member member;
    private final long offset;
    private final long length;

    Copy(Member member, long offset, long length) {
      this.member = member;
      this.offset = offset;
      this.length = length;
    }

    @Override
    public InputStream openStream() throws IOException {
      return openCopy(member, offset, length).orElseThrow(EOFException::new);
    }

    @Override
    public ByteSource slice(long sliceOffset, long maxLength) {
      return new Copy(member, offset + sliceOffset, Math.min(maxLength, length - sliceOffset));
    }
  }

  StagedContent fetchUnverifiedContent(ContentFiles files) throws IOException {
    return stageContent(openUnverifiedContent(0, version.getSize()), files);
  }

  /** Returns empty if the member lacks the content, or holds a file of another size. */
  Optional<InputStream> openCopy(Member member, long offset, long length) throws IOException {
    Optional<InputStream> content =
        member.openContent(
            ContentRequest.newBuilder()
                .setVersion(version.toBuilder().clearBlockChecksums())
                .setOffset(offset)
                .setLength(length)
                .build());
    if (content.isEmpty()) {
      reportBadCopy(member);
    }
    return content;
  }

  void reportFailure(Member member, Exception cause) {
    LOG.debug("Cannot read version {} from {}", version.getId(), member, cause);
    // A disk that fails one file's reads may still accept a new file.
    reportBadCopy(member);
  }

  /** The member checks its copy itself, so a false report costs only a read. */
  void reportBadCopy(Member member) {
    var check = ReplicaRequest.CheckContent.newBuilder().setKey(key).setVersionId(version.getId());
    var request = shard.addressRequest(ReplicaRequest.newBuilder().setCheckContent(check));
    Thread.startVirtualThread(
        () -> {
          try {
            member.sendRequest(request);
          } catch (IOException | RuntimeException e) {
            LOG.debug("{} did not check version {}", member, version.getId(), e);
          }
        });
  }

  LockstepException createUnavailableError() {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "version %s was replaced during the read, or no reachable replica has intact content"
            .formatted(version.getId()));
  }

  private InputStream openUnverifiedContent(long offset, long length) {
    for (Member member : members) {
      try {
        Optional<InputStream> content = openCopy(member, offset, length);
        if (content.isPresent()) {
          return content.get();
        }
      } catch (IOException | RuntimeException e) {
        reportFailure(member, e);
      }
    }
    throw createUnavailableError();
  }

  private static StagedContent stageContent(InputStream input, ContentFiles files)
      throws IOException {
    try (input) {
      return files.stageContent(ContentFiles.generateId(), input);
    }
  }
}
