package dev.lockstep.commit.sequencer.screen;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.CommitProtos.DigestLayoutRecord;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.request.DigestLayout;
import dev.lockstep.commit.request.ScreenHints;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadHashes;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.root.Snapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The digests of one submit: the writer's, if it has used the current layout, and otherwise
 * computed here. Not thread-safe.
 */
public final class RequestDigests {
  /** For a table that the commit creates. Any column gives a valid digest of a write. */
  private static final DigestLayout NEW_TABLE_LAYOUT = DigestLayout.of(List.of(1), List.of());

  private final DigestLayouts layouts;
  private final SubmitRequest request;
  private final Map<Long, DigestLayout> missedLayouts = new LinkedHashMap<>();

  public RequestDigests(DigestLayouts layouts, SubmitRequest request) {
    this.layouts = layouts;
    this.request = request;
  }

  /** Returns a probe for each row read, or null if a table that was read is unknown. */
  public @Nullable List<Probe> createProbes(Snapshot published, ChangeSet changeSet) {
    ScreenHints hints = ScreenHints.ofReads(request);
    List<TableRead> reads = changeSet.readSet().reads();
    List<Probe> probes = new ArrayList<>(reads.size());
    for (int index = 0; index < reads.size(); index++) {
      TableRead read = reads.get(index);
      DigestLayout layout = layouts.findLayout(published, read.target());
      if (layout == null) {
        return null;
      }
      if (read.coversRows()) {
        Probe probe =
            new Probe(changeSet, read, layout, hints, findReadHashes(index, read, layout));
        if (probe.getHashes().values() == null) {
          layouts.adaptLayout(layout, probe.getDigest());
        }
        probes.add(probe);
      }
    }
    return probes;
  }

  private @Nullable ReadHashes findReadHashes(int index, TableRead read, DigestLayout layout) {
    if (index >= request.getReadDigestsCount()
        || request.getReadDigests(index).getLayout() != layout.fingerprint()) {
      missedLayouts.put(read.target().tableId(), layout);
      return null;
    }
    SubmitRequest.ReadDigest digest = request.getReadDigests(index);
    return new ReadHashes(
        layout.getHashedColumnId(),
        digest.hasValues() ? KeyHashes.fromBytes(digest.getValues()) : null,
        digest.hasKeys() ? KeyHashes.fromBytes(digest.getKeys()) : null);
  }

  public LoggedCommit describeWrites(Snapshot published, ChangeSet changeSet) {
    List<Change.WriteRows> writes = changeSet.listWrites();
    List<ByteString> digests = new ArrayList<>(writes.size());
    for (int index = 0; index < writes.size(); index++) {
      Change.WriteRows write = writes.get(index);
      DigestLayout layout = layouts.findLayout(published, write.target());
      if (layout == null) {
        digests.add(NEW_TABLE_LAYOUT.digestWrite(changeSet, write));
      } else if (index < request.getWriteDigestsCount()
          && request.getWriteDigests(index).getLayout() == layout.fingerprint()) {
        digests.add(request.getWriteDigests(index).getDigest());
      } else {
        missedLayouts.put(write.target().tableId(), layout);
        digests.add(layout.digestWrite(changeSet, write));
      }
    }
    return new LoggedCommit(
        changeSet, request.getChangeSet(), digests, ScreenHints.fromRequest(request));
  }

  /** Returns the layouts that the writer should use from now on. */
  public List<DigestLayoutRecord> listMissedLayouts() {
    List<DigestLayoutRecord> records = new ArrayList<>();
    missedLayouts.forEach((tableId, layout) -> records.add(layout.toProto(tableId)));
    return records;
  }
}
