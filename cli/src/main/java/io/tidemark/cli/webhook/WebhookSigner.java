package io.tidemark.cli.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The symmetric signatures of the Standard Webhooks specification. */
public final class WebhookSigner {
  private static final String ALGORITHM = "HmacSHA256";
  private static final String PREFIX = "whsec_";
  private static final int MIN_SECRET_BYTES = 24;
  private static final int MAX_SECRET_BYTES = 64;

  private final List<SecretKeySpec> keys;

  /** One secret to a line. Each gives a signature, so that a receiver can change over. */
  public WebhookSigner(String secrets) {
    keys = secrets.lines().filter(line -> !line.isBlank()).map(WebhookSigner::keyOf).toList();
    if (keys.isEmpty()) {
      throw badSecret();
    }
  }

  private static SecretKeySpec keyOf(String line) {
    byte[] secret;
    try {
      secret = Base64.getDecoder().decode(line.strip().replaceFirst("^" + PREFIX, ""));
    } catch (IllegalArgumentException notBase64) {
      throw badSecret();
    }
    if (secret.length < MIN_SECRET_BYTES || secret.length > MAX_SECRET_BYTES) {
      throw badSecret();
    }
    return new SecretKeySpec(secret, ALGORITHM);
  }

  private static IllegalArgumentException badSecret() {
    return new IllegalArgumentException(
        "A secret is %s and %d to %d bytes in Base64. Make one with: echo %s$(openssl rand -base64 32)"
            .formatted(PREFIX, MIN_SECRET_BYTES, MAX_SECRET_BYTES, PREFIX));
  }

  String sign(String id, long epochSeconds, String body) {
    byte[] content = (id + "." + epochSeconds + "." + body).getBytes(UTF_8);
    return keys.stream()
        .map(key -> "v1," + Base64.getEncoder().encodeToString(mac(key, content)))
        .collect(Collectors.joining(" "));
  }

  private static byte[] mac(SecretKeySpec key, byte[] content) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac.doFinal(content);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every Java has " + ALGORITHM + ".", e);
    }
  }
}
