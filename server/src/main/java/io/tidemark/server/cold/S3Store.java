package io.tidemark.server.cold;

import io.tidemark.cluster.ColdUrl;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A bucket of S3, or of a server that speaks its protocol. The SDK finds the credentials in the
 * environment, and repeats a request after a broken connection, a 5xx or a request to slow down.
 */
final class S3Store implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** Two conditional writes of one name have met. S3 asks that the loser try again. */
  private static final String WRITES_MET = "ConditionalRequestConflict";

  private static final Pattern STS_REFUSAL = Pattern.compile("Service: Sts, Status Code: (\\d{3})");

  private static final int MAX_PAGE_KEYS = 1_000;
  private static final Duration CONNECTING = Duration.ofSeconds(3);
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /**
   * A socket has no limit on writing, so only this ends an upload that the server does not take.
   */
  private static final Duration ATTEMPT = Duration.ofSeconds(90);

  private final ColdUrl.Bucket bucket;
  private @Nullable S3Client client;

  S3Store(ColdUrl.Bucket bucket) {
    this.bucket = bucket;
  }

  @Override
  public boolean create(String name, byte[] content, int length) {
    // With the MD5, the server refuses what was damaged on its way.
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket.name())
            .key(bucket.prefix() + name)
            .ifNoneMatch("*")
            .contentMD5(md5(content, length))
            .build();
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(content, 0, length), length, "application/octet-stream");
    return call(
        "PutObject",
        s3 -> {
          try {
            s3.putObject(request, body);
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public Optional<byte[]> read(String name, long offset, int maxBytes) {
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(bucket.name())
            .key(bucket.prefix() + name)
            .range("bytes=" + offset + "-" + (offset + maxBytes - 1))
            .build();
    return call(
        "GetObject",
        s3 -> {
          try {
            return Optional.of(
                s3.getObject(request, (head, body) -> body(body, head.contentLength(), maxBytes)));
          } catch (NoSuchKeyException absent) {
            return Optional.empty();
          } catch (S3Exception e) {
            if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
              return Optional.of(new byte[0]);
            }
            throw e;
          }
        });
  }

  /** A body that breaks off is no short object. The SDK asks again only if it is told to. */
  private static byte[] body(InputStream body, @Nullable Long statedBytes, int maxBytes) {
    try {
      if (statedBytes == null) {
        return body.readNBytes(maxBytes);
      }
      byte[] bytes = new byte[(int) Math.min(statedBytes, maxBytes)];
      if (body.readNBytes(bytes, 0, bytes.length) < bytes.length) {
        throw new EOFException("The answer broke off");
      }
      return bytes;
    } catch (IOException e) {
      throw RetryableException.create("The body could not be read.", e);
    }
  }

  /** A page may have fewer keys than were asked for, or none, and still not be the last. */
  @Override
  public List<String> list(String prefix, int limit) {
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(bucket.name())
            .prefix(bucket.prefix() + prefix)
            .delimiter("/")
            .maxKeys(Math.min(limit, MAX_PAGE_KEYS))
            .build();
    return call(
        "ListObjectsV2",
        s3 -> {
          Set<String> keys = new TreeSet<>();
          for (ListObjectsV2Response page : s3.listObjectsV2Paginator(request)) {
            page.contents().stream().map(S3Object::key).forEach(keys::add);
            page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(keys::add);
            if (!keys.stream().allMatch(key -> key.startsWith(request.prefix()))) {
              // Callers delete what is listed.
              throw new UncheckedIOException(new IOException("It lists keys of another prefix"));
            }
            // Consoles and some servers make an empty object for each folder.
            keys.removeIf(key -> key.endsWith("/") && key.equals(request.prefix()));
            if (keys.size() >= limit) {
              break;
            }
          }
          return keys.stream()
              .limit(limit)
              .map(key -> key.substring(bucket.prefix().length()))
              .toList();
        });
  }

  long bytesBelow(String folder) {
    return call(
        "ListObjectsV2",
        s3 ->
            s3
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket.name()).prefix(bucket.prefix() + folder))
                .contents()
                .stream()
                .mapToLong(S3Object::size)
                .sum());
  }

  @Override
  public void delete(String name) {
    call(
        "DeleteObject",
        s3 ->
            s3.deleteObject(request -> request.bucket(bucket.name()).key(bucket.prefix() + name)));
  }

  private <T> T call(String operation, Function<S3Client, T> request) {
    try {
      return request.apply(client());
    } catch (RuntimeException e) {
      throw new ColdStoreException(
          "%s on the cold store's bucket %s fails: %s."
              .formatted(operation, bucket.name(), reason(e)));
    }
  }

  /** A server's text may quote the request, and the SDK's a header. So neither is passed on. */
  private static String reason(RuntimeException failure) {
    if (failure instanceof AwsServiceException refusal) {
      String code = codeOf(refusal);
      return "HTTP " + refusal.statusCode() + (code.matches("\\w{1,64}") ? " " + code : "");
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof IOException) {
        return cause.toString();
      } else if (cause instanceof ApiCallAttemptTimeoutException) {
        return "no answer within " + ATTEMPT.toSeconds() + " s";
      }
    }
    String text = String.valueOf(failure.getMessage());
    if (text.startsWith("Unable to load credentials")) {
      return whyNoCredentials(text);
    }
    return text.startsWith("Unable to load region")
        ? "its region is not known. Add ?region=NAME to the URL"
        : failure.getClass().getSimpleName();
  }

  /** The SDK keeps only the texts of the failures of the sources that it has tried. */
  private static String whyNoCredentials(String failures) {
    Matcher refusal = STS_REFUSAL.matcher(failures);
    if (refusal.find()) {
      return "STS answers HTTP %s when the role is assumed. Check the role's name and its trust policy"
          .formatted(refusal.group(1));
    }
    return System.getenv("AWS_ROLE_ARN") != null
        ? "the role in AWS_ROLE_ARN can't be assumed. Check that AWS_WEB_IDENTITY_TOKEN_FILE can be read, and that STS can be reached"
        : "there are no credentials. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the machine a role";
  }

  private static String codeOf(AwsServiceException refusal) {
    return refusal.awsErrorDetails() == null
        ? ""
        : Objects.requireNonNullElse(refusal.awsErrorDetails().errorCode(), "");
  }

  /** Loading the SDK takes about a second, which no start should wait for. */
  private synchronized S3Client client() {
    if (client == null) {
      boolean isOtherServer =
          bucket.endpoint().isPresent()
              || System.getenv("AWS_ENDPOINT_URL") != null
              || System.getenv("AWS_ENDPOINT_URL_S3") != null;
      S3ClientBuilder builder =
          S3Client.builder()
              .httpClientBuilder(
                  UrlConnectionHttpClient.builder()
                      .connectionTimeout(CONNECTING)
                      .socketTimeout(SILENCE))
              .forcePathStyle(isOtherServer)
              // Not every server knows the SDK's own checksums, or bodies that come in signed
              // chunks.
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
              .overrideConfiguration(
                  all ->
                      all.apiCallAttemptTimeout(ATTEMPT)
                          .retryStrategy(
                              AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                  .retryOnException(
                                      e ->
                                          e instanceof AwsServiceException refusal
                                              && codeOf(refusal).equals(WRITES_MET))
                                  .build()));
      bucket.endpoint().ifPresent(builder::endpointOverride);
      // Without a region the SDK would ask EC2 for one, which means nothing to another server.
      bucket
          .region()
          .or(() -> Optional.ofNullable(System.getenv("AWS_REGION")))
          .or(() -> isOtherServer ? Optional.of("us-east-1") : Optional.empty())
          .map(Region::of)
          .ifPresent(builder::region);
      client = builder.build();
    }
    return client;
  }

  private static String md5(byte[] content, int length) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      digest.update(content, 0, length);
      return Base64.getEncoder().encodeToString(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new ColdStoreException("This Java has no MD5, which S3 needs.");
    }
  }
}
