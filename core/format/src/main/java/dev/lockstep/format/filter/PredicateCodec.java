package dev.lockstep.format.filter;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.SchemaProtos;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes {@code RowPredicate} messages. A commit often has one condition for many
 * tables, so recent results are shared, which also leaves the collector fewer objects to copy.
 * Thread-safe.
 */
public final class PredicateCodec {
  private static final int SLOT_COUNT = 1 << 12;

  /** Hashing a longer message would rarely pay. */
  private static final int MAX_SHARED_BYTES = 1 << 10;

  private record Encoding(RowPredicate predicate, ByteString bytes) {}

  // Weak, because a predicate holds the values of deleted rows.
  private static final AtomicReferenceArray<@Nullable WeakReference<Encoding>> BY_INSTANCE =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private static final AtomicReferenceArray<@Nullable WeakReference<Encoding>> BY_BYTES =
      new AtomicReferenceArray<>(SLOT_COUNT);

  private PredicateCodec() {}

  @SuppressWarnings("ReferenceEquality") // Comparing two filters costs about as much as encoding.
  public static ByteString encodePredicate(RowPredicate predicate) {
    int slot = System.identityHashCode(predicate) & (SLOT_COUNT - 1);
    Encoding known = findEncoding(BY_INSTANCE, slot);
    if (known != null && known.predicate == predicate) {
      return known.bytes;
    }
    ByteString bytes = predicate.toProto().toByteString();
    if (bytes.size() <= MAX_SHARED_BYTES) {
      BY_INSTANCE.set(slot, new WeakReference<>(new Encoding(predicate, bytes)));
    }
    return bytes;
  }

  public static RowPredicate decodePredicate(ByteString bytes) {
    if (bytes.size() > MAX_SHARED_BYTES) {
      return parsePredicate(bytes);
    }
    int slot = bytes.hashCode() & (SLOT_COUNT - 1);
    Encoding known = findEncoding(BY_BYTES, slot);
    if (known != null && known.bytes.equals(bytes)) {
      return known.predicate;
    }
    RowPredicate predicate = parsePredicate(bytes);
    BY_BYTES.set(slot, new WeakReference<>(new Encoding(predicate, bytes)));
    return predicate;
  }

  private static RowPredicate parsePredicate(ByteString bytes) {
    return RowPredicate.fromProto(Messages.parse(SchemaProtos.RowPredicate.parser(), bytes));
  }

  private static @Nullable Encoding findEncoding(
      AtomicReferenceArray<@Nullable WeakReference<Encoding>> slots, int slot) {
    WeakReference<Encoding> reference = slots.get(slot);
    return reference == null ? null : reference.get();
  }
}
