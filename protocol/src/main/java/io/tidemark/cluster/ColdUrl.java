package io.tidemark.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Where a cold store is. Settings are shown in the status, and saved on every disk and in the store
 * itself, so a URL can't hold a secret. No refusal repeats the URL, in case it does.
 */
public sealed interface ColdUrl {
  /** {@code file:/PATH}. */
  record Folder(String path) implements ColdUrl {}

  /**
   * {@code s3://BUCKET/PREFIX?endpoint=URL&region=NAME}.
   *
   * @param prefix empty, or with a slash at its end
   */
  record Bucket(String name, String prefix, Optional<URI> endpoint, Optional<String> region)
      implements ColdUrl {}

  /** Throws an {@link IllegalArgumentException} with a message fit for the user. */
  static ColdUrl parse(String text) {
    URI url = uri(text);
    if ("s3".equals(url.getScheme())) {
      return bucket(url);
    }
    require("file".equals(url.getScheme()), "it must begin with file: or s3:");
    require(
        !url.isOpaque() && url.getRawAuthority() == null && url.getRawQuery() == null,
        "file: must be followed by an absolute path and nothing else, as in file:/mnt/cold");
    return new Folder(url.getPath());
  }

  private static Bucket bucket(URI url) {
    require(
        url.getRawAuthority() != null && url.getRawAuthority().matches("[\\w.-]{3,255}"),
        "s3:// must be followed by a bucket's name. Credentials come from the environment");
    Map<String, String> options = new HashMap<>();
    for (String option : url.getQuery() == null ? new String[0] : url.getQuery().split("&", -1)) {
      String[] sides = option.split("=", 2);
      require(
          sides.length == 2
              && sides[0].matches("endpoint|region")
              && options.put(sides[0], sides[1]) == null,
          "its options are endpoint=URL and region=NAME. Credentials come from the environment");
    }
    Optional<String> region = Optional.ofNullable(options.get("region"));
    require(region.orElse("any").matches("[\\w-]+"), "region must be a name, such as eu-west-1");
    String path = url.getPath().replaceAll("^/+|/+$", "");
    return new Bucket(
        url.getRawAuthority(),
        path.isEmpty() ? "" : path + "/",
        Optional.ofNullable(options.get("endpoint")).map(ColdUrl::endpoint),
        region);
  }

  private static URI endpoint(String text) {
    URI url = uri(text);
    require(
        text.matches("https?://[^@?]+") && url.getHost() != null,
        "endpoint must be an http: or https: address without a user, as in https://s3.example:9000");
    return url;
  }

  private static URI uri(String text) {
    try {
      URI url = new URI(text);
      require(url.getRawFragment() == null, "write %23 for #");
      return url;
    } catch (URISyntaxException e) {
      throw refusal(e.getReason() + " at index " + e.getIndex());
    }
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw refusal(rule);
    }
  }

  private static IllegalArgumentException refusal(String rule) {
    return new IllegalArgumentException("Bad URL for cold: " + rule + ".");
  }
}
