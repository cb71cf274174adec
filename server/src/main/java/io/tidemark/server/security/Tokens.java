package io.tidemark.server.security;

import io.tidemark.server.runtime.Right;
import io.tidemark.server.runtime.Security;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** Says what a bearer token allows. */
public final class Tokens {
  private static final Set<Right> EVERYTHING = Set.of(Right.values());

  private record Known(byte[] hash, Set<Right> rights) {}

  private final List<Known> known;

  /** With a null {@code security}, anybody may do anything. */
  public Tokens(Security security) {
    known =
        security == null
            ? null
            : security.tokens().stream()
                .map(token -> new Known(HexFormat.of().parseHex(token.sha256()), token.rights()))
                .toList();
  }

  public Set<Right> rights(String token) {
    if (known == null) {
      return EVERYTHING;
    }
    Set<Right> rights = EnumSet.noneOf(Right.class);
    if (token != null) {
      byte[] hash = hash(token);
      for (Known candidate : known) {
        if (MessageDigest.isEqual(hash, candidate.hash)) {
          rights.addAll(candidate.rights);
        }
      }
    }
    return rights;
  }

  static String generate() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Tokens are random and long, so a fast hash without salt is enough. */
  static byte[] hash(String token) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every JDK has SHA-256.", e);
    }
  }
}
