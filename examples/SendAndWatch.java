import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.event.Event;
import io.tidemark.event.Receipt;
import io.tidemark.query.Answer;
import io.tidemark.query.Interest;
import io.tidemark.query.Position;
import io.tidemark.query.Subscription;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.ResultBlock;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Sends an authorization and a signal, and prints their final. See docs/reference/java-client.md. */
public class SendAndWatch {
  public static void main(String[] addresses) throws Exception {
    try (var client = TidemarkClient.connect(new ClientConfig(List.of(addresses)))) {
      String id = UUID.randomUUID().toString();
      var receipt = client.send(Event.authorization(id, "corner-shop", 4200));
      client.send(Event.signal(id, "corner-shop"));
      System.out.println(receipt.get());
      if (!(receipt.get() instanceof Receipt.Saved saved)) {
        throw new IllegalStateException("The authorization was not saved.");
      }

      long window = saved.stamp().window(client.layout().settings().windowMicros());
      var first = new CompletableFuture<Object>();
      client.subscribe(
          Interest.ALL_FINALS.withKeys(KeyFilter.only(List.of("corner-shop"))),
          Position.at(window),
          new Subscription.Listener() {
            @Override
            public void onFinal(ResultBlock block, int owner) {
              block.toList().forEach(first::complete);
            }

            @Override
            public void onEnd(Answer why) {
              first.complete(why);
            }
          });
      System.out.println(first.get());
    }
  }
}
