package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import java.util.Arrays;
import java.util.List;

/**
 * The positions of the keys and values of JSON documents, which one validating pass finds. A token
 * is an index here, and a container's members follow it. Not thread-safe.
 */
final class JsonTokens {
  static final int ABSENT = -1;

  private static final int MAX_DEPTH = 200;
  private static final int INTS_PER_TOKEN = 3;

  /** For each token: its start, its end, and the token that follows all of its members. */
  private int[] fields = new int[64 * INTS_PER_TOKEN];

  private int tokenCount;

  int getTokenCount() {
    return tokenCount;
  }

  void clear() {
    tokenCount = 0;
  }

  /**
   * Returns the root token of {@code document}.
   *
   * @throws UnsupportedPlanException unless it is one standard JSON value without Unicode escapes
   */
  int addDocument(String document) {
    int root = tokenCount;
    int end = scanValue(document, skipSpaces(document, 0), 0);
    checkSyntax(skipSpaces(document, end) == document.length());
    return root;
  }

  int getStart(int token) {
    return fields[token * INTS_PER_TOKEN];
  }

  int getEnd(int token) {
    return fields[token * INTS_PER_TOKEN + 1];
  }

  private int getSuccessor(int token) {
    return fields[token * INTS_PER_TOKEN + 2];
  }

  /**
   * Returns the token at {@code path}, or {@link #ABSENT}. Of repeated keys, the first counts.
   *
   * @param path a String for each key, without any character that JSON must escape, and a Long for
   *     each index
   */
  int findValue(String document, int root, List<Object> path) {
    int token = root;
    for (int i = 0; i < path.size() && token != ABSENT; i++) {
      token =
          path.get(i) instanceof String key
              ? findField(document, token, key)
              : findElement(document, token, (Long) path.get(i));
    }
    return token;
  }

  private int findField(String document, int object, String key) {
    if (document.charAt(getStart(object)) != '{') {
      return ABSENT;
    }
    for (int name = object + 1; name < getSuccessor(object); name = getSuccessor(name + 1)) {
      int start = getStart(name) + 1;
      if (getEnd(name) - 1 - start == key.length() && document.startsWith(key, start)) {
        return name + 1;
      }
    }
    return ABSENT;
  }

  private int findElement(String document, int array, long index) {
    if (document.charAt(getStart(array)) != '[') {
      return ABSENT;
    }
    int element = array + 1;
    for (long i = 0; i < index && element < getSuccessor(array); i++) {
      element = getSuccessor(element);
    }
    return element < getSuccessor(array) ? element : ABSENT;
  }

  /** Adds the value that starts at {@code start}, and returns its end. */
  private int scanValue(String text, int start, int depth) {
    int offset = tokenCount++ * INTS_PER_TOKEN;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, 2 * offset);
    }
    int end =
        switch (readChar(text, start)) {
          case '{' -> scanMembers(text, start, '}', depth);
          case '[' -> scanMembers(text, start, ']', depth);
          case '"' -> skipString(text, start);
          case 't' -> skipWord(text, start, "true");
          case 'f' -> skipWord(text, start, "false");
          case 'n' -> skipWord(text, start, "null");
          default -> skipNumber(text, start);
        };
    fields[offset] = start;
    fields[offset + 1] = end;
    fields[offset + 2] = tokenCount;
    return end;
  }

  private int scanMembers(String text, int start, char closer, int depth) {
    checkSupported(depth < MAX_DEPTH, "deeply nested JSON");
    int position = skipSpaces(text, start + 1);
    if (readChar(text, position) == closer) {
      return position + 1;
    }
    while (true) {
      if (closer == '}') {
        checkSyntax(readChar(text, position) == '"');
        position = skipSpaces(text, scanValue(text, position, depth));
        checkSyntax(readChar(text, position) == ':');
        position = skipSpaces(text, position + 1);
      }
      position = skipSpaces(text, scanValue(text, position, depth + 1));
      if (readChar(text, position) != ',') {
        checkSyntax(readChar(text, position) == closer);
        return position + 1;
      }
      position = skipSpaces(text, position + 1);
    }
  }

  private static int skipString(String text, int start) {
    for (int position = start + 1; ; position++) {
      char character = readChar(text, position);
      if (character == '"') {
        return position + 1;
      }
      if (character == '\\') {
        char escaped = readChar(text, ++position);
        checkSupported(escaped != 'u', "JSON with Unicode escapes");
        checkSyntax("\"\\/bfnrt".indexOf(escaped) >= 0);
      }
      checkSyntax(character >= ' ');
    }
  }

  private static int skipWord(String text, int start, String word) {
    checkSyntax(text.startsWith(word, start));
    return start + word.length();
  }

  private static int skipNumber(String text, int start) {
    int position = readChar(text, start) == '-' ? start + 1 : start;
    position = readChar(text, position) == '0' ? position + 1 : skipDigits(text, position);
    if (readChar(text, position) == '.') {
      position = skipDigits(text, position + 1);
    }
    if (readChar(text, position) == 'e' || readChar(text, position) == 'E') {
      char sign = readChar(text, position + 1);
      position = skipDigits(text, position + (sign == '+' || sign == '-' ? 2 : 1));
    }
    return position;
  }

  private static int skipDigits(String text, int start) {
    int position = start;
    while ((char) (readChar(text, position) - '0') <= 9) {
      position++;
    }
    checkSyntax(position > start);
    return position;
  }

  private static int skipSpaces(String text, int start) {
    int position = start;
    for (char character = readChar(text, position);
        character <= ' '
            && (character == ' ' || character == '\n' || character == '\r' || character == '\t');
        character = readChar(text, position)) {
      position++;
    }
    return position;
  }

  /** Returns NUL, which is valid nowhere, beyond the end. */
  private static char readChar(String text, int position) {
    return position < text.length() ? text.charAt(position) : '\0';
  }

  private static void checkSyntax(boolean isValid) {
    checkSupported(isValid, "malformed JSON");
  }
}
