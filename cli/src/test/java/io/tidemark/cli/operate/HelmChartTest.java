package io.tidemark.cli.operate;

import static io.tidemark.cli.operate.OperatorCalls.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.operate.OperatorCalls.Outcome;
import io.tidemark.server.local.Ports;
import io.tidemark.wire.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the chart, and installs it on a real API server with its controllers, but no kubelet. */
@Tag("slow")
class HelmChartTest {
  private static final String PLACED =
      "--set=regions.london.nodeSelector.zone=a,regions.tokyo.nodeSelector.zone=b";

  private static final String EVERY_VALUE =
      """
      image: {tag: "1.0", pullSecrets: [registry]}
      regions:
        london: {tolerations: [{key: tidemark, operator: Exists}]}
      nodes:
        storage: {size: 1Ti, className: quick}
        markStorage: {className: other}
        env: [{name: AWS_REGION, value: eu-west-2}]
        podAnnotations: {a: b}
        serviceAccountAnnotations: {eks.amazonaws.com/role-arn: "arn:aws:iam::111122223333:role/t"}
        seLinuxLevel: "s0:c26,c5"
      gateways:
        replicas: {london: 2, tokyo: 0}
        env: [{name: TIDEMARK_JAVA_OPTS, value: -Xmx300m}]
        podAnnotations: {a: b}
        service: {type: LoadBalancer, annotations: {a: b}}
      """;

  @TempDir private Path dir;
  private final List<Process> servers = new ArrayList<>();
  private HelmChart chart;
  private String file;

  @BeforeEach
  void init() throws IOException {
    chart = new HelmChart(dir, "london-0", "london-1", "london-2", "tokyo-0");
    file = Files.readString(chart.clusterFile());
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
  }

  @Test
  void itPassesLintAndRunsThisVersion() throws Exception {
    succeeds(chart.helm("lint", "--strict", PLACED));

    JsonNode pod = chart.statefulSet("tokyo", PLACED).at("/spec/template/spec");
    assertThat(pod.at("/containers/0/image").asText()).endsWith(":" + Build.CURRENT.version());
    assertThat(pod.at("/nodeSelector/zone").asText()).isEqualTo("b");
    String behind = "--set=gateways.replicas.tokyo=1,gateways.tag=old,image.tag=new";
    assertThat(chart.statefulSet("tokyo-gateway", PLACED, behind).findValuesAsText("image"))
        .containsExactly("registry.invalid/tidemark:old");
  }

  @Test
  void aMemberThatHasJoinedGetsAPod() throws Exception {
    Files.writeString(chart.clusterFile(), file + joined());

    assertThat(chart.statefulSet("tokyo", PLACED).at("/spec/replicas").asInt()).isEqualTo(2);
  }

  @Test
  void aClusterFileThatNoPodCouldRunIsRefusedWithTheCause() throws Exception {
    Map<String, String> files =
        Map.of(
            "have a gap", "removed = [\"london-1\"]\n" + file,
            "below /var/lib/tidemark", file.replace("/var/lib/tidemark/tokyo-0", "data/tokyo-0"),
            "must have the peer address",
                file.replace(HelmChart.hostOf("tokyo-0"), HelmChart.hostOf("tokio-0")),
            "Set clock_bound", file.replace("clock_bound =", "# "),
            "Make each zone a region",
                file.replace("region = \"tokyo\"", "region = \"tokyo\"\nzone = \"a\""),
            "has no nodes", "prod/cluster.toml");
    for (var bad : files.entrySet()) {
      Files.writeString(chart.clusterFile(), bad.getValue());
      assertThat(chart.helm("template", PLACED).err()).contains(bad.getKey());
    }
  }

  @Test
  void mistakenValuesAreRefusedWithTheCause() throws Exception {
    assertThat(chart.helm("template").err()).contains("regions.london.nodeSelector");
    Map<String, String> options =
        Map.of(
            "--namespace=default", "Are the namespace and clusterDomain right?",
            "--set=gateways.replicas.paris=1", "no region paris",
            "--set=image.repository=", "Set image.repository",
            "--set=nodes.replicas=5", "replicas");
    for (var bad : options.entrySet()) {
      assertThat(chart.helm("template", PLACED, bad.getKey()).err()).contains(bad.getValue());
    }
  }

  @Test
  void kubernetesMakesARestrictedPodForEachMemberAndAnUpgradeRestartsNone() throws Exception {
    startKubernetes();
    file = file.replaceFirst("mark_dir = \"\"", "mark_dir = \"/var/lib/marks\"");
    Files.writeString(chart.clusterFile(), file);
    String values = "--values=" + Files.writeString(dir.resolve("values.yaml"), EVERY_VALUE);
    // Helm 3 would let the server drop a misspelt field.
    Path rendered = dir.resolve("rendered.yaml");
    Files.writeString(rendered, succeeds(chart.helm("template", PLACED, values)));
    kubectl("apply --dry-run=server --validate=strict --warnings-as-errors --filename=" + rendered);

    assertThat(succeeds(chart.helm("install tidemark", PLACED, values)))
        .contains("--url " + HelmChart.hostOf("london-0") + ":7400");

    awaitPods("london-0 london-1 london-2 tokyo-0 london-gateway-0 london-gateway-1");
    assertThat(kubectl("get configmap tidemark --output=jsonpath={.data.cluster\\.toml}"))
        .isEqualTo(file);
    assertThat(kubectl("get pvc --output=name")).contains("/data-tokyo-0", "/marks-tokyo-0");
    until(() -> kubectl("get pdb tidemark --output=jsonpath={.status.expectedPods}").equals("4"));
    String kept = kubectl("get pod london-2 tokyo-0 --output=jsonpath={..metadata.uid}");

    Files.writeString(chart.clusterFile(), "removed = [\"london-0\"]\n" + file + joined());
    succeeds(chart.helm("upgrade tidemark", PLACED, values, "--set=image.tag=next"));

    awaitPods("london-1 london-2 tokyo-0 tokyo-1 london-gateway-0 london-gateway-1");
    assertThat(kubectl("get pod london-2 tokyo-0 --output=jsonpath={..metadata.uid}"))
        .isEqualTo(kept);

    succeeds(chart.run(List.of("helm", "uninstall", "tidemark", "--namespace=payments")));
    assertThat(kubectl("get pvc --output=jsonpath={..ownerReferences}")).isEmpty();
    assertThat(kubectl("get pvc --output=name")).contains("/data-london-0", "/data-tokyo-1");
  }

  /** The entry that `members add` writes for tokyo-1. */
  private String joined() {
    return file.substring(file.lastIndexOf("[[node]]"))
        .replace("[[node]]", "[[joined]]")
        .replace("tokyo-0", "tokyo-1");
  }

  private void awaitPods(String names) throws Exception {
    Set<String> wanted = Set.of(names.split(" ", -1));
    String list = "get pods --output=jsonpath={.items[*].metadata.name}";
    until(() -> Set.of(kubectl(list).split(" ", -1)).equals(wanted));
  }

  private void startKubernetes() throws Exception {
    List.of("etcd", "kube-apiserver", "kube-controller-manager", "kubectl")
        .forEach(HelmChart::require);
    int port = Ports.findFree(3);
    String etcd = "http://127.0.0.1:" + (port + 1);
    String peer = "http://127.0.0.1:" + (port + 2);
    Path tls = dir.resolve("tls");
    Files.writeString(
        chart.kubeconfig(),
        """
        apiVersion: v1
        kind: Config
        clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: api/apiserver.crt}}]
        users: [{name: test, user: {token: test}}]
        contexts: [{name: test, context: {cluster: test, user: test, namespace: payments}}]
        current-context: test
        """
            .formatted(port));
    serve(
        "etcd",
        "--data-dir=" + dir.resolve("etcd"),
        "--listen-client-urls=" + etcd,
        "--advertise-client-urls=" + etcd,
        "--listen-peer-urls=" + peer,
        "--initial-advertise-peer-urls=" + peer,
        "--initial-cluster=default=" + peer);
    serve(
        "kube-apiserver",
        "--etcd-servers=" + etcd,
        "--bind-address=127.0.0.1",
        "--advertise-address=127.0.0.1",
        "--endpoint-reconciler-type=none",
        "--secure-port=" + port,
        "--cert-dir=" + dir.resolve("api"),
        "--token-auth-file="
            + Files.writeString(dir.resolve("users"), "test,test,1,system:masters"),
        "--service-cluster-ip-range=10.0.0.0/24",
        "--service-account-issuer=https://tidemark.invalid",
        "--service-account-key-file=" + tls.resolve("tokyo-0.pem"),
        "--service-account-signing-key-file=" + tls.resolve("tokyo-0.key"));
    until(
        () -> {
          assertThat(servers)
              .as(Files.readString(dir.resolve("kube-apiserver.log")))
              .allMatch(Process::isAlive);
          return Files.exists(dir.resolve("api/apiserver.crt"))
              && chart.run(List.of("kubectl", "get", "--raw=/readyz")).exit() == 0;
        });
    serve(
        "kube-controller-manager",
        "--kubeconfig=" + chart.kubeconfig(),
        "--secure-port=0",
        "--leader-elect=false",
        "--controllers=statefulset,disruption,serviceaccount");
    kubectl("create namespace payments");
    kubectl("label namespace payments pod-security.kubernetes.io/enforce=restricted");
  }

  private void serve(String... words) throws IOException {
    Path log = dir.resolve(words[0] + ".log");
    servers.add(
        chart
            .program(List.of(words))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start());
  }

  private String kubectl(String words) throws Exception {
    return succeeds(chart.run(List.of(("kubectl " + words).split(" ", -1))));
  }

  private static String succeeds(Outcome outcome) {
    assertThat(outcome.exit()).as(outcome.out() + outcome.err()).isZero();
    return outcome.out();
  }
}
