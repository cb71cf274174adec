package io.tidemark.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** How JSON from outside is parsed. */
public final class JsonInput {
  public static final int MAX_BYTES = 32 << 20;

  /**
   * The size of the input is the only limit, so that an absurd value spoils only its own event.
   * Names are not looked up in a table, since that would keep what clients send after their calls.
   */
  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(MAX_BYTES)
                  .maxNumberLength(MAX_BYTES)
                  .maxStringLength(MAX_BYTES)
                  .build())
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  private static final int MAX_NUMBER_LENGTH = String.valueOf(Long.MIN_VALUE).length();

  /** A value that no member of an event can have. */
  public enum Unfit {
    /** A whole number beyond 64 bits. */
    TOO_LARGE,
    OTHER
  }

  private JsonInput() {}

  /** The value that the parser is at: a String, a Long, a Boolean, an {@link Unfit} or null. */
  public static @Nullable Object valueAt(JsonParser in) throws IOException {
    return switch (in.currentToken()) {
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      case VALUE_STRING -> in.getText();
      case VALUE_NUMBER_INT ->
          in.getTextLength() > MAX_NUMBER_LENGTH
                  || in.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? Unfit.TOO_LARGE
              : (Object) in.getLongValue();
      default -> Unfit.OTHER;
    };
  }
}
