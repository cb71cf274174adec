package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.cluster.Settings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.runtime.ConnectMetrics;
import org.apache.kafka.connect.runtime.TransformationChain;
import org.apache.kafka.connect.runtime.TransformationStage;
import org.apache.kafka.connect.runtime.errors.ErrorHandlingMetrics;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.runtime.errors.RetryWithToleranceOperator;
import org.apache.kafka.connect.runtime.errors.ToleranceType;
import org.apache.kafka.connect.runtime.standalone.StandaloneConfig;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.transforms.Cast;
import org.apache.kafka.connect.transforms.HoistField;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.Transformation;
import org.apache.kafka.connect.util.ConnectorTaskId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Kafka's own transforms, in the worker's own chain. No record has any bytes. */
class CastCheckTest {
  private static final String CUT = "malformed: A cast has changed the number in 'amount'.";

  private final ConnectMetrics metrics =
      new ConnectMetrics("worker", new StandaloneConfig(FakeWorker.SETTINGS), Time.SYSTEM, "kafka");
  private final RetryWithToleranceOperator<String> operator =
      new RetryWithToleranceOperator<>(
          0,
          0,
          ToleranceType.ALL,
          Time.SYSTEM,
          new ErrorHandlingMetrics(new ConnectorTaskId("test", 0), metrics));

  private SinkRecord last;

  @AfterEach
  void stop() {
    metrics.stop();
  }

  @Test
  void anAmountThatIsRenamedAndCutIsMalformedInEitherOrder() throws Exception {
    for (var chain :
        List.of(
            chain(rename("amt:amount"), cast("amount:int32")),
            chain(cast("amt:int32"), rename("amt:amount")))) {
      for (Object amount : List.of(4294967396L, 12.7, 12.7f, Double.NaN, 1e300)) {
        assertThat(chain.apply(Map.of("amt", amount))).isEqualTo(CUT);
      }
      for (Object amount : List.of(12L, 12.0, 12f, "0012", "+12")) {
        assertThat(chain.apply(Map.of("amt", amount))).isEqualTo(Map.of("amount", 12));
      }
    }
  }

  @Test
  void anAmountThatIsCutOutsideJsonIsMalformed() throws Exception {
    var chain = chain(cast("amount:int64"));
    assertThat(chain.apply(payment(1, new BigDecimal("12.70")))).isEqualTo(CUT);
    assertThat(((Struct) chain.apply(payment(1, new BigDecimal("12.00")))).get("amount"))
        .isEqualTo(12L);

    var hoist = new HoistField.Value<SinkRecord>();
    hoist.configure(Map.of("field", "amount"));
    var ofText = chain(cast("float64"), cast("int64"), hoist);
    assertThat(ofText.apply("12.7")).isEqualTo(CUT);
    assertThat(ofText.apply("9007199254740993")).isEqualTo(CUT);
    assertThat(ofText.apply(" 12.0 ")).isEqualTo(Map.of("amount", 12L));
  }

  @Test
  void aCutNumberIsToldFromAnotherFieldThatEqualsIt() throws Exception {
    var chain = chain(cast("amt:int8,items:int8"), rename("amt:amount"));

    assertThat(chain.apply(Map.of("amt", 12.7, "items", 12L))).isEqualTo(CUT);
    assertThat(chain.apply(Map.of("amt", 12L, "items", 12.7)))
        .isEqualTo(Map.of("amount", (byte) 12, "items", (byte) 12));
  }

  @Test
  void aCutRecordCanBeLookedUpSinceAnEarlierReleaseMayHaveSavedIt() throws Exception {
    assertThat(
            chain(rename("amt:amount"), cast("amount:int64"))
                .apply(
                    Map.of(
                        "kind",
                        "authorization",
                        "id",
                        "a",
                        "amt",
                        12.7,
                        "sent",
                        1_800_000_000_000_000L)))
        .isEqualTo(CUT);

    assertThatThrownBy(
            () ->
                EventRecords.toEvent(
                    last,
                    Settings.DEFAULTS,
                    io.tidemark.cluster.Schema.EMPTY,
                    List.of(),
                    FilingTime.RECORD))
        .hasMessage(CUT);
    assertThat(EventRecords.underLoosestSettings(last, Settings.DEFAULTS).id()).isEqualTo("a");
  }

  @Test
  void laterCastsDoNotHideAChange() throws Exception {
    var chain =
        chain(
            cast("amount:float32"),
            cast("amount:int32"),
            cast("amount:string"),
            cast("amount:int64"));

    assertThat(chain.apply(Map.of("amount", 16_777_217L))).isEqualTo(CUT);
    assertThat(chain.apply(Map.of("amount", 16_777_216L))).isEqualTo(Map.of("amount", 16_777_216L));
  }

  @Test
  void noValidPaymentIsRefusedWhateverIsCutBesideIt() throws Exception {
    var chain = chain(cast("id:int8,amount:int64"));
    var random = new Random(1);
    for (long id = 7_000_000; id < 7_010_000; id++) {
      long amount = random.nextInt(200);
      assertThat(chain.apply(Map.of("id", id, "amount", "%012d".formatted(amount))))
          .isEqualTo(Map.of("id", (byte) id, "amount", amount));
      assertThat(chain.apply(payment(id, BigDecimal.valueOf(amount)))).isInstanceOf(Struct.class);
    }
  }

  private static Struct payment(long id, BigDecimal amount) {
    Schema schema =
        SchemaBuilder.struct()
            .field("id", Schema.INT64_SCHEMA)
            .field("amount", Decimal.schema(amount.scale()))
            .build();
    return new Struct(schema).put("id", id).put("amount", amount);
  }

  private static Transformation<SinkRecord> cast(String spec) {
    var cast = new Cast.Value<SinkRecord>();
    cast.configure(Map.of("spec", spec));
    return cast;
  }

  private static Transformation<SinkRecord> rename(String renames) {
    var rename = new ReplaceField.Value<SinkRecord>();
    rename.configure(Map.of("renames", renames));
    return rename;
  }

  /** From a value to what the task gets, or to the message of its dead letter. */
  @SuppressWarnings("unchecked") // A stage's constructor is not public, and reflection is untyped.
  private Function<Object, Object> chain(Transformation<?>... transforms) throws Exception {
    var make =
        TransformationStage.class.getDeclaredConstructor(
            Plugin.class, String.class, String.class, Function.class);
    make.setAccessible(true);
    Function<Object, Object> sameLoader = loader -> null;
    List<TransformationStage<SinkRecord>> stages = new ArrayList<>();
    for (var each : transforms) {
      stages.add(make.newInstance(Plugin.wrapInstance(each, null, "it"), "it", "1", sameLoader));
    }
    var chain = new TransformationChain<>(stages, operator);
    CastCheck.install(chain);
    return value -> {
      var context = new ProcessingContext<>("no bytes");
      Schema schema = value instanceof Struct struct ? struct.schema() : null;
      SinkRecord result =
          chain.apply(context, new SinkRecord("events", 0, null, "m42", schema, value, 0));
      last = result;
      Throwable refusal = catchThrowable(() -> CastCheck.requireUnchanged(result));
      return refusal != null ? refusal.getMessage() : result.value();
    };
  }
}
