package dev.lockstep.format.change;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.PredicateCodec;
import dev.lockstep.format.filter.RowPredicate;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The predicates of a decoded read, which are themselves decoded on first use. Thread-safe. */
final class EncodedPredicates extends AbstractList<RowPredicate> implements RandomAccess {
  private final List<ByteString> encoded;
  private volatile @Nullable List<RowPredicate> decoded;

  EncodedPredicates(List<ByteString> encoded) {
    this.encoded = encoded;
  }

  @Override
  public RowPredicate get(int index) {
    List<RowPredicate> predicates = decoded;
    if (predicates == null) {
      predicates = encoded.stream().map(PredicateCodec::decodePredicate).toList();
      decoded = predicates;
    }
    return predicates.get(index);
  }

  @Override
  public int size() {
    return encoded.size();
  }
}
