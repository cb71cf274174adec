package io.tidemark.server.security;

import io.tidemark.server.runtime.Caller;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.runtime.SecurityConfig;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says whom a bearer token stands for. */
public final class Tokens {
  /** For a cluster that was set up without credentials: anybody may do anything. */
  public static final Tokens NOT_REQUIRED = new Tokens(List.of(), Caller.ANYONE);

  private record Known(byte[] hash, Caller caller) {}

  private final List<Known> known;
  private final Caller unknown;

  private Tokens(List<Known> known, Caller unknown) {
    this.known = known;
    this.unknown = unknown;
  }

  /** Lets in only the listed tokens, and so nobody if there are none. */
  public static Tokens of(SecurityConfig security) {
    return new Tokens(
        security.tokens().stream()
            .map(
                token ->
                    new Known(
                        HexFormat.of().parseHex(token.sha256()),
                        new Caller(token.name(), token.permissions())))
            .toList(),
        Caller.ANONYMOUS);
  }

  public Caller caller(@Nullable String token) {
    Caller caller = unknown;
    if (token != null) {
      byte[] hash = hash(token);
      for (Known candidate : known) {
        if (MessageDigest.isEqual(hash, candidate.hash)) {
          caller = candidate.caller;
        }
      }
    }
    return caller;
  }

  /** For a gateway, which goes by its nodes' tokens. Only their hashes are written. */
  public WireWriter writeTo(WireWriter out) {
    return out.bool(unknown.isAnonymous())
        .list(
            known,
            (to, token) ->
                to.string(HexFormat.of().formatHex(token.hash))
                    .string(token.caller.name())
                    .list(
                        token.caller.permissions(),
                        (rights, right) -> rights.varint(right.ordinal())));
  }

  public static Tokens read(WireReader in) {
    Caller unknown = in.bool() ? Caller.ANONYMOUS : Caller.ANYONE;
    return new Tokens(in.list(Tokens::readOne), unknown);
  }

  private static Known readOne(WireReader in) {
    String hash = in.string();
    if (!hash.matches("[0-9a-f]{64}")) {
      throw new MalformedException("A token's hash is not SHA-256.");
    }
    return new Known(
        HexFormat.of().parseHex(hash),
        new Caller(in.string(), Set.copyOf(in.list(right -> right.oneOf(Permission.values())))));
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
