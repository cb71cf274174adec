import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.server.runtime.ClusterFile;
import io.tidemark.server.runtime.Permission;
import io.tidemark.server.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Subscribes to a running cluster as the benchmark does, and prints when each window is complete:
 * the stage, the region, the window's end in seconds, and the milliseconds since then. Run it with
 * the jars of two builds at once, to compare their clients on the very same windows.
 *
 * <pre>java -cp 'lib/*' bench/probes/FinalArrivals.java CLUSTER_FILE SECONDS [REGION...]</pre>
 *
 * Regions are numbers from 0 to 5. Without any, it takes all six. Windows must last a second.
 */
public final class FinalArrivals {
  public static void main(String[] args) throws Exception {
    Path config = Path.of(args[0]).toAbsolutePath();
    ClusterFile file = ClusterFile.read(config);
    List<String> seeds =
        IntStream.range(0, file.cluster().size()).mapToObj(file::clientUrl).toList();
    int[] regions =
        args.length > 2
            ? IntStream.range(2, args.length).map(n -> Integer.parseInt(args[n])).toArray()
            : IntStream.range(0, 6).toArray();
    for (int region : regions) {
      var settings =
          new ClientConfig(seeds)
              .region(file.cluster().regions().names().get(region))
              .simulateDistance(file.wan());
      if (file.security() != null) {
        settings
            .token(new Credentials(config.getParent()).token(Permission.ADMINISTER))
            .trust(file.security().authority());
      }
      TidemarkClient client = TidemarkClient.connect(settings);
      for (Stage stage : List.of(Stage.TOTALS_FINAL, Stage.FINAL)) {
        client.subscribe(
            new Interest(stage, new KeyFilter(region, 6, List.of()), false),
            Position.at(1_000 * System.currentTimeMillis()),
            new Printer(stage, region));
      }
    }
    Thread.sleep(1_000 * Long.parseLong(args[1]));
    System.exit(0);
  }

  private static final class Printer implements Subscription.Listener {
    private final String label;
    private long printedSeconds = System.currentTimeMillis() / 1_000;

    Printer(Stage stage, int region) {
      label = stage + " " + region;
    }

    @Override
    public void onFinal(ResultBlock block, int owner) {}

    @Override
    public void onCompleteBefore(long endMicros) {
      long nowMillis = System.currentTimeMillis();
      while (printedSeconds < endMicros / 1_000_000) {
        printedSeconds++;
        System.out.println(
            label + " " + printedSeconds + " " + (nowMillis - 1_000 * printedSeconds));
      }
    }

    @Override
    public void onEnd(Answer why) {
      System.err.println("The subscription has ended: " + why);
    }
  }
}
