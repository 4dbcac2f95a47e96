package dev.lockstep.storeserver.replication;

import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds content on any of several members. Content is immutable, so every copy is as good. */
final class ContentSources {
  private static final Logger LOG = LoggerFactory.getLogger(ContentSources.class);

  private ContentSources() {}

  static Optional<InputStream> openContent(
      List<Member> members, ObjectVersion version, long offset, long length) {
    ContentRequest request =
        ContentRequest.newBuilder().setVersion(version).setOffset(offset).setLength(length).build();
    for (Member member :
        members.stream()
            .distinct()
            .sorted(Comparator.comparingInt(Member::estimateCost))
            .toList()) {
      try {
        Optional<InputStream> content = member.openContent(request);
        if (content.isPresent()) {
          return content;
        }
      } catch (IOException | RuntimeException e) {
        LOG.debug("Cannot read version {} from {}", version.getId(), member, e);
      }
    }
    return Optional.empty();
  }

  /** Copies the content of {@code version} to this member's staging area. */
  static StagedContent fetchContent(List<Member> members, ObjectVersion version, ContentFiles files)
      throws IOException {
    if (version.getSize() > StagedContent.MAX_INLINE_BYTES) {
      Optional<StagedContent> staged = files.linkStagedContent(version);
      if (staged.isPresent()) {
        return staged.get();
      }
    }
    try (InputStream input =
        openContent(members, version, 0, version.getSize())
            .orElseThrow(() -> new IOException("no member has version " + version.getId()))) {
      return files.stageContent(ContentFiles.generateId(), input);
    }
  }
}
