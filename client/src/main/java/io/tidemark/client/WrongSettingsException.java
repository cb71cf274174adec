package io.tidemark.client;

import java.io.IOException;

/** The client's token, authority, version or addresses are wrong, so trying again will not help. */
public final class WrongSettingsException extends IOException {
  WrongSettingsException(String message) {
    super(message);
  }
}
