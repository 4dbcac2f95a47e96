package dev.lockstep.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.CatalogPaths;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Revision;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Maps entries to znodes. Below {@code chroot}:
 *
 * <pre>
 * barrier                       written before each batch of linearizable reads
 * entries/intents.d/KEY         the entry /intents/KEY: 8 bytes of revision, then the value
 * revisions/PATHHASH-REVISION   exists exactly while that entry has that revision
 * </pre>
 *
 * <p>Conditions test the revision marker, never the znode version. That version has 32 bits,
 * restarts at 0 when a znode is created again, and means "any version" when it wraps to -1.
 */
record ZnodeLayout(String chroot) {
  /** The escaper encodes '.', so no entry name ends with this suffix. */
  private static final String DIRECTORY_SUFFIX = ".d";

  private static final Escaper ESCAPER = new PercentEscaper("-_", false);

  String getBarrierZnode() {
    return chroot + "/barrier";
  }

  String getMarkerDirectory() {
    return chroot + "/revisions";
  }

  String getEntryDirectory() {
    return chroot + "/entries";
  }

  String getEntryZnode(String path) {
    CatalogPaths.checkPath(path);
    return Splitter.on('/')
        .splitToStream(path.substring(1))
        .map(ESCAPER::escape)
        .collect(Collectors.joining(DIRECTORY_SUFFIX + "/", getEntryDirectory() + "/", ""));
  }

  String getDirectoryZnode(String directory) {
    return getEntryZnode(directory) + DIRECTORY_SUFFIX;
  }

  String getMarkerZnode(String path, Revision revision) {
    long pathHash = Hashing.farmHashFingerprint64().hashString(path, UTF_8).asLong();
    return getMarkerDirectory() + '/' + HexFormat.of().toHexDigits(pathHash) + '-' + revision;
  }

  static String getParentZnode(String znode) {
    return znode.substring(0, znode.lastIndexOf('/'));
  }

  /** Returns the sorted entry names among the {@code children} of a directory znode. */
  static List<String> decodeEntryNames(List<String> children) {
    return children.stream()
        .filter(child -> !child.endsWith(DIRECTORY_SUFFIX))
        .map(child -> URLDecoder.decode(child, UTF_8))
        .sorted()
        .toList();
  }

  static byte[] encodeEntry(Revision revision, ByteString value) {
    ByteBuffer data = ByteBuffer.allocate(Long.BYTES + value.size()).putLong(revision.value());
    value.copyTo(data);
    return data.array();
  }

  static Entry decodeEntry(String path, byte[] data) {
    ByteBuffer buffer = ByteBuffer.wrap(data);
    Revision revision = new Revision(buffer.getLong());
    return new Entry(path, ByteString.copyFrom(buffer), revision);
  }
}
