package io.tidemark.server.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.Ports;
import java.net.URI;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.gaul.s3proxy.nio2blob.TransientNio2BlobStore;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A real S3 server on loopback, with one bucket in memory. The root pom gives every test and its
 * processes the credentials, and turns the SDK's look-ups of instance metadata off.
 */
public final class S3Server implements AutoCloseable {
  private final BlobStore objects = new TransientNio2BlobStore();
  private final URI endpoint = URI.create("http://127.0.0.1:" + Ports.findFree(1));
  private S3Proxy server;

  public S3Server() throws Exception {
    requireSealedOff();
    start();
    try (S3Client s3 =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .build()) {
      s3.createBucket(request -> request.bucket("history"));
    }
  }

  /** Without these the SDK would look for credentials elsewhere. */
  static void requireSealedOff() {
    assertThat(System.getenv())
        .containsEntry("AWS_EC2_METADATA_DISABLED", "true")
        .containsKeys("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY");
  }

  public String url() {
    return "s3://history/some/prefix?endpoint=" + endpoint;
  }

  /** It comes back with its objects, and at its address. */
  public void start() throws Exception {
    server =
        S3Proxy.builder()
            .blobStore(objects)
            .endpoint(endpoint)
            .awsAuthentication(
                AuthenticationType.AWS_V4,
                System.getenv("AWS_ACCESS_KEY_ID"),
                System.getenv("AWS_SECRET_ACCESS_KEY"))
            .stopTimeout(0)
            .build();
    server.start();
  }

  @Override
  public void close() {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
