package dev.lockstep.executor.expression;

import dev.lockstep.scan.vector.Vector;
import java.lang.ref.WeakReference;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one path in each document of a vector. The extractors of a thread share the tokens of a
 * vector, so a document is parsed once for all paths. See journal/json-extraction.md.
 */
final class JsonExtractor implements Kernel {
  /** Bounds the tokens that one vector retains to about 200 KiB. Its later rows are not shared. */
  private static final int MAX_SHARED_TOKEN_COUNT = 1 << 14;

  private static final int MAX_SHARED_VECTOR_COUNT = 16;

  /** Only the extractors keep the map alive, so no document outlives its statement. */
  private static final ThreadLocal<WeakReference<IdentityHashMap<Vector, ParsedRows>>> SHARED =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  /** Sets a row of the result from the characters of its value. */
  @FunctionalInterface
  interface ValueWriter {
    void writeValue(String document, int start, int end, Vector result, int rowIndex);
  }

  /** The tokens of a vector's first rows. A vector is reused, so each row names its document. */
  private static final class ParsedRows {
    final JsonTokens tokens = new JsonTokens();
    @Nullable String[] documents = new String[0];
    int[] roots = new int[0];
    int rowCount;

    /** Keeps the compiler from removing the reads that prefetch the documents. */
    @SuppressWarnings("unused")
    int prefetchResult;

    void parseRows(Vector input, int inputRowCount) {
      Object[] texts = input.getObjects();
      if (hasRowsOf(input, inputRowCount)) {
        return;
      }
      if (roots.length < inputRowCount) {
        documents = new String[inputRowCount];
        roots = new int[inputRowCount];
      }
      // Without the parser between them, the cache misses of the documents overlap.
      int firstCharacters = 0;
      for (int i = 0; i < inputRowCount; i++) {
        if (texts[i] instanceof String document && !document.isEmpty()) {
          firstCharacters += document.charAt(0);
        }
      }
      prefetchResult = firstCharacters;
      tokens.clear();
      for (rowCount = 0;
          rowCount < inputRowCount && tokens.getTokenCount() < MAX_SHARED_TOKEN_COUNT;
          rowCount++) {
        String document = input.isNull(rowCount) ? null : (String) texts[rowCount];
        documents[rowCount] = document;
        roots[rowCount] = document == null ? JsonTokens.ABSENT : tokens.addDocument(document);
      }
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the characters would cost a pass over them.
    private boolean hasRowsOf(Vector input, int inputRowCount) {
      Object[] texts = input.getObjects();
      boolean hasRows = rowCount > 0 && rowCount <= inputRowCount;
      for (int i = 0; hasRows && i < rowCount; i++) {
        hasRows = documents[i] == (input.isNull(i) ? null : texts[i]);
      }
      return hasRows;
    }
  }

  private final List<Object> path;
  private final ValueWriter writer;
  private final JsonTokens unsharedTokens = new JsonTokens();
  private @Nullable IdentityHashMap<Vector, ParsedRows> rowsByVector;
  private @Nullable Thread owner;

  /** See {@link JsonTokens#findValue} for {@code path}. */
  JsonExtractor(List<Object> path, ValueWriter writer) {
    this.path = path;
    this.writer = writer;
  }

  @Override
  public void apply(Vector[] inputs, Vector result, int rowCount) {
    Object[] texts = inputs[0].getObjects();
    ParsedRows parsed = getParsedRows(inputs[0]);
    parsed.parseRows(inputs[0], rowCount);
    for (int i = 0; i < rowCount; i++) {
      if (result.isNull(i)) {
        continue;
      }
      String document = (String) texts[i];
      boolean isShared = i < parsed.rowCount;
      unsharedTokens.clear();
      JsonTokens tokens = isShared ? parsed.tokens : unsharedTokens;
      int root = isShared ? parsed.roots[i] : tokens.addDocument(document);
      int token = tokens.findValue(document, root, path);
      if (token == JsonTokens.ABSENT) {
        result.setNull(i);
      } else {
        writer.writeValue(document, tokens.getStart(token), tokens.getEnd(token), result, i);
      }
    }
  }

  /** A streamed result can continue on another thread, which must not share with the first. */
  private ParsedRows getParsedRows(Vector input) {
    IdentityHashMap<Vector, ParsedRows> shared = rowsByVector;
    if (shared == null || !Thread.currentThread().equals(owner)) {
      shared = SHARED.get().get();
      if (shared == null) {
        shared = new IdentityHashMap<>();
        SHARED.set(new WeakReference<>(shared));
      }
      rowsByVector = shared;
      owner = Thread.currentThread();
    }
    if (shared.size() >= MAX_SHARED_VECTOR_COUNT && !shared.containsKey(input)) {
      shared.clear();
    }
    return shared.computeIfAbsent(input, _ -> new ParsedRows());
  }
}
