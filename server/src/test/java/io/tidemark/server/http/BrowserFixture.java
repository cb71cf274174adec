package io.tidemark.server.http;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalSpec;
import io.tidemark.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A browser for each test class. Skipped unless Chromium and its driver are on the PATH. */
abstract class BrowserFixture {
  static ChromeDriver browser;

  @BeforeAll
  static void openBrowser() throws IOException {
    var options =
        new ChromeOptions()
            .setBinary(ProgramRun.find("chromium", "chromium-browser", "google-chrome"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-background-networking",
                "--disable-component-update",
                "--window-size=1400,1100");
    // With a profile of its own the browser is closed gently, and removes its temporary files.
    options.addArguments(
        "--user-data-dir="
            + Files.createTempDirectory(Path.of("target").toAbsolutePath(), "browser"));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    var driver =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(ProgramRun.find("chromedriver"))
            .usingPort(Ports.findFree(1));
    browser = new ChromeDriver(driver.build(), options);
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  /** Fills the form in one step, so that the page's own first choice can't come between. */
  static void showMerchant(String key, Object window) {
    browser.executeScript(
        """
        document.getElementById('key').value = arguments[0];
        document.getElementById('window').value = arguments[1];
        document.getElementById('merchant-form').requestSubmit();
        """,
        key,
        window.toString());
  }

  static LocalCluster start(Path dir, Map<String, String> settings) {
    return LocalCluster.start(new LocalSpec(dir).nodes(3).perProcess(3).settings(settings))
        .awaitReady();
  }

  static void type(String id, String keys) {
    browser.findElement(By.id(id)).clear();
    browser.findElement(By.id(id)).sendKeys(keys);
  }

  static void awaitText(String selector, String part) {
    var shown = new AtomicReference<String>();
    try {
      SharedClusters.await(() -> shown.updateAndGet(before -> text(selector)).contains(part));
    } catch (AssertionError | RuntimeException e) {
      // After a timeout, JUnit no longer reports what this thread throws.
      System.out.printf("FAIL: %s lacks '%s'. It shows '%s'.%n", selector, part, shown);
      throw e;
    }
  }

  static String text(String selector) {
    return browser.findElement(By.cssSelector(selector)).getText();
  }

  static int count(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }
}
