package dev.lockstep.input.value;

import dev.lockstep.parquet.InvalidInputException;

/**
 * A number that encodes a value of an Arrow extension type, such as the ordinal of a pandas Period.
 * No column accepts it, since only the type gives it a meaning.
 */
public record ExtensionNumber(String extensionName, Number storedValue) {
  /** Returns whether the numbers of the type {@code extensionName} are such codes. */
  public static boolean appliesTo(String extensionName) {
    // BigQuery annotates plain numbers with their SQL type, such as google:sqlType:integer.
    return !(extensionName.isEmpty()
        || extensionName.equals("arrow.bool8")
        || extensionName.startsWith("google:sqlType:"));
  }

  public static InvalidInputException createError(String extensionName) {
    return new InvalidInputException(
        "it has the Arrow extension type %s, whose meaning would be lost; convert it to text, a timestamp or a plain number"
            .formatted(extensionName));
  }

  @Override
  public String toString() {
    return storedValue.toString();
  }
}
