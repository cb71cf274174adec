package io.tidemark.host;

import java.util.HexFormat;

/**
 * What a waiting node shows, and an operator repeats, to give a word that a start script must not
 * give. It is never saved, so no code outlives the process that drew it. It is no secret: rights
 * come from tokens. Use it on the node's loop.
 */
public final class OneTimeCode {
  private final Host host;
  private String text;

  public OneTimeCode(Host host) {
    this.host = host;
    text = draw(host);
  }

  public String text() {
    return text;
  }

  public boolean matches(String given) {
    return text.equalsIgnoreCase(given);
  }

  /** Call it once the word has been acted on. Another code takes this one's place. */
  public void spend() {
    text = draw(host);
  }

  /** The command line that gives this node the word, ready to paste. */
  public String command(String verb) {
    return "tidemark %s %s --code %s".formatted(verb, host.commandOptions(), text);
  }

  private static String draw(Host host) {
    String digits = HexFormat.of().toHexDigits(host.random().nextInt());
    return digits.substring(0, 4) + "-" + digits.substring(4);
  }
}
