package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** What the web page says while nodes are dead or paused. */
@OnCluster
class PageFaultsTest extends BrowserFixture {
  @Test
  @Tag("slow")
  void datesEveryFigureOfAKilledNodeAndGoesOnAfterItsRestart(@TempDir Path dir) {
    try (var cluster = startApart(dir)) {
      browser.get(cluster.address(0));
      awaitText("#missing", "none");
      awaitText("#busiest-note", "That window had no events");
      SharedClusters.await(() -> count(".clock.good") == 3);
      showMerchant("shop", Instant.now().plus(Duration.ofHours(1)));
      awaitText("#merchant-result", "totals provisional");

      cluster.kill(0);

      awaitText("#merchant-note", "This address does not answer");
      awaitMarks(cluster.cluster().name(0));

      cluster.startNode(0);

      awaitText("#merchant-result", "totals provisional");
      SharedClusters.await(() -> count("[data-old]") == 0 && count(".clock.good") == 3);
    }
  }

  @Test
  @Tag("slow")
  void marksAPausedNodeWithoutWaitingForACallToFail(@TempDir Path dir) {
    try (var cluster = startApart(dir)) {
      browser.get(cluster.address(0));
      // No call fails from here on, so only the page's own alarm can bring the mark.
      browser.executeScript("AbortSignal.timeout = () => new AbortController().signal");
      awaitText("#missing", "none");
      awaitText("#busiest-note", "That window had no events");
      awaitText("#lag-note", "Finals are flowing");

      cluster.pause(0);
      try {
        awaitText("#trouble", "has not answered for 2 s");
        awaitMarks(cluster.cluster().name(0));
      } finally {
        cluster.resume(0);
      }

      awaitText("#lag-note", "Finals are flowing");
      SharedClusters.await(() -> count("[data-old]") == 0 && text("#trouble").isEmpty());
    }
  }

  private static void awaitMarks(String node) {
    for (String card : List.of("answer", "clocks-card", "members", "rates", "busiest-card")) {
      SharedClusters.await(() -> count("#" + card + "[data-old^='as of']") == 1);
    }
    SharedClusters.await(() -> count(".clock.silent[data-node='" + node + "']") == 1);
    SharedClusters.await(
        () ->
            !browser
                .findElement(By.cssSelector("#members > div"))
                .getCssValue("opacity")
                .equals("1"));
    awaitText("#lag", "unknown");
    awaitText("#ready", "no status");
  }

  @Test
  @Tag("slow")
  void waitsForTheDeadNodesAndNotForTheLiveOne(@TempDir Path dir) {
    try (var cluster = startApart(dir)) {
      browser.get(cluster.address(0));
      awaitText("#ready", "all 3 nodes ready");

      cluster.kill(1);
      cluster.kill(2);

      String dead = cluster.cluster().name(1) + ", " + cluster.cluster().name(2);
      awaitText("#waiting-note", "No answer from " + dead + ".");
      SharedClusters.await(() -> text("#waiting").equals(dead));
    }
  }

  @Test
  @Tag("slow")
  void blamesNoNodeForADeadGatewayAndWarnsThatNoneIsLeft(@TempDir Path dir) {
    LocalSpec spec = new LocalSpec(dir).nodes(3).perProcess(3).gateways(1);
    try (var cluster = LocalCluster.start(spec).awaitReady()) {
      browser.get(cluster.gateways().address(0));
      awaitText("#gateways-sums", "1 connected");
      SharedClusters.await(() -> count(".clock.good") == 3);

      cluster.gateways().kill(List.of(0));

      awaitText("#trouble", "This address does not answer");
      assertThat(count(".clock.silent")).isZero();

      browser.get(cluster.address(0));
      awaitText("#gateways-sums", "0 connected");
      assertThat(count("#gateways-sums.warning")).isOne();
    }
  }

  @Test
  @Tag("slow")
  void namesTheTwoClocksThatHaveJumped(@TempDir Path dir) {
    try (var cluster = start(dir, Map.of())) {
      browser.get(cluster.address(0));
      awaitText("#ready", "all 3 nodes ready");

      List.of(1, 2).forEach(node -> cluster.faults().jumpClock(node, 3_600_000));

      String first = cluster.cluster().name(1);
      String second = cluster.cluster().name(2);
      awaitText("#ready", "those of " + first + ", " + second);
      awaitText("#clocks-note", first + ": +60 min");
      awaitText("#clocks-note", second + ": +60 min");
    }
  }

  private static LocalCluster startApart(Path dir) {
    return LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(1)).awaitReady();
  }
}
