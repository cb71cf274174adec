import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prints all that a subscription of the Java client gives, until its input ends, and then its
 * position. The arguments are the addresses, with commas between, and such a position.
 */
public class Follower implements Subscription.Listener {
  public static void main(String[] arguments) throws Exception {
    Map<Integer, Long> ahead = new HashMap<>();
    for (String each : List.of(arguments).subList(2, arguments.length)) {
      ahead.put(Integer.valueOf(each.split("=")[0]), Long.valueOf(each.split("=")[1]));
    }
    var from = new Position(Long.parseLong(arguments[1]), ahead);
    try (var client = TidemarkClient.connect(new ClientConfig(List.of(arguments[0].split(","))))) {
      var stream = client.subscribe(Interest.ALL_FINALS, from, new Follower());
      System.in.readAllBytes();
      stream.close();
      Position reached = stream.position().get();
      var line = new StringBuilder("position " + reached.window());
      reached.ahead().forEach((partition, next) -> line.append(" " + partition + "=" + next));
      System.out.println(line);
    }
  }

  @Override
  public void onFinal(ResultBlock block, int owner) {
    for (Result result : block.toList()) {
      System.out.printf(
          "final %d %d %s %d %d %s%n",
          block.partition(),
          result.window(),
          result.key(),
          result.totals().count(),
          result.totals().exactSum(),
          sumAsLong(result));
    }
  }

  private static String sumAsLong(Result result) {
    try {
      return Long.toString(result.totals().sum());
    } catch (ArithmeticException e) {
      return "throws";
    }
  }

  @Override
  public void onCompleteBefore(long window) {
    System.out.println("complete " + window);
  }

  @Override
  public void onEnd(Answer why) {
    System.out.println("ended " + why);
  }
}
