package dev.lockstep.format.table;

import dev.lockstep.format.FeatureSet;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** The contents of a decoded write, each of which is itself decoded on first use. Thread-safe. */
public final class EncodedContents extends AbstractList<EntryContent> implements RandomAccess {
  private final List<EncodedContent> elements;
  private final FeatureSet declaredFeatures;

  /**
   * Takes ownership of {@code elements}.
   *
   * @param declaredFeatures those that the writer has declared for the whole commit
   */
  public EncodedContents(List<EncodedContent> elements, FeatureSet declaredFeatures) {
    this.elements = elements;
    this.declaredFeatures = declaredFeatures;
  }

  /** Encodes {@code contents} unless they are encoded. The caller must not modify the result. */
  public static List<EncodedContent> listEncoded(List<EntryContent> contents) {
    if (contents instanceof EncodedContents encoded) {
      return encoded.elements;
    }
    List<EncodedContent> elements = new ArrayList<>(contents.size());
    contents.forEach(content -> elements.add(EncodedContent.of(content)));
    return elements;
  }

  public FeatureSet getDeclaredFeatures() {
    return declaredFeatures;
  }

  @Override
  public EntryContent get(int index) {
    return elements.get(index).decode();
  }

  @Override
  public int size() {
    return elements.size();
  }
}
