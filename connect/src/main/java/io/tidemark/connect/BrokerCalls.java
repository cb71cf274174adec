package io.tidemark.connect;

import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.admin.internals.AdminApiFuture;
import org.apache.kafka.clients.admin.internals.AdminApiHandler;
import org.apache.kafka.clients.admin.internals.AdminApiLookupStrategy;
import org.apache.kafka.clients.admin.internals.StaticBrokerStrategy;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/**
 * Sends any request to a chosen broker. Kafka's public calls can't, so this uses a private one of
 * its admin client.
 */
final class BrokerCalls {
  static final int TIMEOUT_MS = 5_000;

  private final Method invokeDriver;

  BrokerCalls() throws NoSuchMethodException {
    invokeDriver =
        KafkaAdminClient.class.getDeclaredMethod(
            "invokeDriver", AdminApiHandler.class, AdminApiFuture.class, Integer.class);
    invokeDriver.setAccessible(true);
  }

  CompletableFuture<AbstractResponse> send(
      Admin admin, int broker, AbstractRequest.Builder<?> request) {
    var answer = AdminApiFuture.<Integer, AbstractResponse>forKeys(Set.of(broker));
    try {
      invokeDriver.invoke(admin, new Call(broker, request), answer, TIMEOUT_MS);
    } catch (ReflectiveOperationException e) {
      return CompletableFuture.failedFuture(e);
    }
    return answer.get(broker).toCompletionStage().toCompletableFuture();
  }

  private record Call(int broker, AbstractRequest.Builder<?> request)
      implements AdminApiHandler<Integer, AbstractResponse> {
    @Override
    public String apiName() {
      return request.apiKey().name + " of broker " + broker;
    }

    @Override
    public AdminApiLookupStrategy<Integer> lookupStrategy() {
      return new StaticBrokerStrategy<>(broker);
    }

    @Override
    public Collection<RequestAndKeys<Integer>> buildRequest(int to, Set<Integer> keys) {
      return List.of(new RequestAndKeys<>(request, keys));
    }

    @Override
    public ApiResult<Integer, AbstractResponse> handleResponse(
        Node from, Set<Integer> keys, AbstractResponse response) {
      return ApiResult.completed(broker, response);
    }
  }
}
