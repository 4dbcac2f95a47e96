package dev.lockstep.input.value;

import dev.lockstep.parquet.InvalidInputException;

/** A value of an Arrow type that no column accepts. It is an error unless its column is ignored. */
public record UnsupportedValue(String typeName, String text) {
  InvalidInputException createError() {
    return new InvalidInputException(
        "Arrow type %s is not supported; convert it to text".formatted(typeName));
  }

  @Override
  public String toString() {
    return text;
  }
}
