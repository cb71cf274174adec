package io.tidemark.server.cold;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cluster.ColdUrl;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import io.tidemark.server.local.Ports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The SDK reads its environment, so each case runs in a process of its own, which has only what the
 * test gives it. One server on loopback is its STS, its S3, and its proxy for any other address.
 */
@Tag("slow")
class AssumedRolesTest {
  private static final String ROLE = "arn:aws:iam::111122223333:role/tidemark";

  @TempDir private Path dir;
  private final List<String> assumptions = new CopyOnWriteArrayList<>();
  private final List<String> listings = new CopyOnWriteArrayList<>();
  private final List<String> strays = new CopyOnWriteArrayList<>();
  private final Map<String, String> environment = new HashMap<>();
  private volatile boolean isTrusted = true;
  private HttpServer server;
  private String url;

  /** Lists the store twice. */
  public static void main(String[] args) {
    ObjectStore store = ObjectStores.at(ColdUrl.parse(args[0]));
    try {
      System.out.println(store.list("", 1) + " " + store.list("", 1));
    } catch (ColdStoreException e) {
      System.out.println(e.getMessage());
    }
  }

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", Ports.findFree(1)), 0);
    server.createContext("/", this::answer);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
    // Without a region, the SDK would call Amazon's global STS, whatever endpoint is set.
    environment.put("AWS_REGION", "eu-west-2");
    environment.put("AWS_ENDPOINT_URL_STS", url);
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.put("AWS_EC2_METADATA_SERVICE_ENDPOINT", url);
    environment.put("AWS_CONFIG_FILE", dir.resolve("config").toString());
    environment.put("AWS_SHARED_CREDENTIALS_FILE", dir.resolve("credentials").toString());
  }

  @AfterEach
  void stop() {
    server.stop(0);
    assertThat(strays).isEmpty();
  }

  @Test
  void aServiceAccountsRoleIsAssumedAndRenewedWithTheNewestToken() throws Exception {
    giveServiceAccount();

    assertThat(listTwice()).endsWith("[a] [a]");

    assertThat(assumptions.get(0))
        .contains("Action=AssumeRoleWithWebIdentity", "RoleArn=" + ROLE, "Token=first-token");
    assertThat(assumptions.get(assumptions.size() - 1)).contains("Token=rotated-token");
    assertThat(listings)
        .hasSize(2)
        .allMatch(call -> call.matches(".*Credential=ASIA(\\d)/.* session-\\1"));
  }

  @Test
  void aProfileAssumesItsRoleWithItsSourcesKey() throws Exception {
    giveProfile();

    assertThat(listTwice()).endsWith("[a] [a]");

    assertThat(assumptions.get(0))
        .contains("Action=AssumeRole&", "RoleArn=" + ROLE, "Credential=AKIASOURCE/");
    assertThat(listings).hasSize(2).allMatch(call -> call.contains("Credential=ASIA"));
  }

  @Test
  void aRoleThatCannotBeAssumedIsNamedAsTheCauseWithoutItsToken() throws Exception {
    giveServiceAccount();
    isTrusted = false;
    assertThat(listTwice()).contains("STS answers HTTP 403").doesNotContain("first-token");

    Files.delete(dir.resolve("token"));
    assertThat(listTwice()).contains("AWS_WEB_IDENTITY_TOKEN_FILE can be read");
    assertThat(listings).isEmpty();
  }

  private void giveServiceAccount() throws IOException {
    environment.put("AWS_ROLE_ARN", ROLE);
    environment.put(
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        Files.writeString(dir.resolve("token"), "first-token").toString());
  }

  private void giveProfile() throws IOException {
    environment.put("AWS_PROFILE", "cold");
    Files.writeString(
        dir.resolve("config"), "[profile cold]\nrole_arn = " + ROLE + "\nsource_profile = base\n");
    Files.writeString(
        dir.resolve("credentials"),
        "[base]\naws_access_key_id = AKIASOURCE\naws_secret_access_key = opens-nothing\n");
  }

  private String listTwice() throws Exception {
    int port = server.getAddress().getPort();
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-Duser.home=" + dir,
            "-Dhttp.proxyHost=127.0.0.1",
            "-Dhttp.proxyPort=" + port,
            "-Dhttps.proxyHost=127.0.0.1",
            "-Dhttps.proxyPort=" + port,
            "-Dhttp.nonProxyHosts=127.0.0.1",
            "-cp",
            System.getProperty("java.class.path"),
            AssumedRolesTest.class.getName(),
            "s3://bucket?endpoint=" + url);
    builder.environment().clear();
    builder.environment().putAll(environment);
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private void answer(HttpExchange call) throws IOException {
    String signature = call.getRequestHeaders().getFirst("Authorization");
    String path = call.getRequestURI().toString();
    if (path.equals("/")) {
      String form =
          URLDecoder.decode(new String(call.getRequestBody().readAllBytes(), UTF_8), UTF_8);
      assumptions.add(form + " " + signature);
      assume(call, form);
    } else if (path.startsWith("/bucket")) {
      listings.add(signature + " " + call.getRequestHeaders().getFirst("X-Amz-Security-Token"));
      Files.writeString(dir.resolve("token"), "rotated-token");
      send(call, 200, "<ListBucketResult><Contents><Key>a</Key></Contents></ListBucketResult>");
    } else {
      strays.add(path);
      send(call, 400, "<Error/>");
    }
  }

  /** The credentials last so briefly that the SDK renews them for each request. */
  private void assume(HttpExchange call, String form) throws IOException {
    if (!isTrusted) {
      String error = "<Error><Code>AccessDenied</Code><Message>first-token</Message></Error>";
      send(call, 403, "<ErrorResponse>" + error + "</ErrorResponse>");
      return;
    }
    send(
        call,
        200,
        """
        <%1$sResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><%1$sResult><Credentials>
          <AccessKeyId>ASIA%2$d</AccessKeyId><SecretAccessKey>opens-nothing</SecretAccessKey>
          <SessionToken>session-%2$d</SessionToken><Expiration>%3$s</Expiration>
        </Credentials></%1$sResult></%1$sResponse>"""
            .formatted(
                form.replaceFirst(".*Action=(\\w+).*", "$1"),
                assumptions.size(),
                Instant.now().plusSeconds(30)));
  }

  private static void send(HttpExchange call, int status, String xml) throws IOException {
    try (call) {
      byte[] body = xml.getBytes(UTF_8);
      call.sendResponseHeaders(status, body.length);
      call.getResponseBody().write(body);
    }
  }
}
