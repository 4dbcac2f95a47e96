package dev.lockstep.input.value;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.lockstep.parquet.InvalidInputException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.Objects;

/** Turns the failures of decoders and parsers into errors that tell the user what to correct. */
public final class InputFailures {
  private InputFailures() {}

  public static InvalidInputException describeFailure(IOException failure) {
    String message =
        switch (failure) {
          case JsonProcessingException json -> "malformed JSON: " + json.getOriginalMessage();
          case CharacterCodingException _ ->
              "the text at or after this line is not in the expected encoding; save it as UTF-8 or set the option encoding";
          default ->
              "cannot read the input: "
                  + Objects.requireNonNullElse(failure.getMessage(), "it ends unexpectedly");
        };
    return new InvalidInputException(message, failure);
  }
}
