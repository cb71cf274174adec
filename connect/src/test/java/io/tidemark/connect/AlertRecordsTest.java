package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.EventShape;
import io.tidemark.cluster.ValueType;
import io.tidemark.event.Field;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.JudgedEvent;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Stamp;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;

class AlertRecordsTest {
  @Test
  void anAlertWithMixedKeysNullsDecimalsAndAHugeSumIsStillWritten() {
    List<Field> columns =
        List.of(new Field("card", Field.Type.STRING), new Field("till", Field.Type.BIGINT));
    var view =
        new ViewOutline(
            "spend",
            1,
            0,
            0,
            1,
            10,
            0,
            columns,
            List.of("n", "total", "none", "mean"),
            List.of(
                ValueType.INTEGER,
                ValueType.INTEGER,
                ValueType.OPTIONAL_INTEGER,
                ValueType.DECIMAL));
    BigDecimal huge = BigDecimal.valueOf(2).pow(63);
    var alert =
        new ViewResult(
            ViewKey.of(List.of("a/%", 7L)),
            5,
            Status.FINAL,
            AlertGrade.LIKELY,
            List.of(
                Bounds.of(2, 1, 10),
                new Bounds(BigDecimal.ONE, BigDecimal.ONE, huge),
                new Bounds(null, BigDecimal.ZERO, BigDecimal.TEN),
                new Bounds(new BigDecimal("0.333333"), null, null)),
            new ViewResult.Origin(3, List.of("n", "total", "none", "mean"), false));

    Struct value = new AlertRecords(view).toValue(alert);

    value.validate();
    assertThat(AlertRecords.toKey(alert)).isEqualTo("a%2F%25/7");
    assertThat(value.getArray("key")).containsExactly("a/%", "7");
    assertThat(value.getInt32("version")).isEqualTo(3);
    assertThat(value.getBoolean("partial")).isTrue();
    assertThat(value.getStruct("values").getStruct("n").getInt64("high")).isEqualTo(10);
    assertThat(value.getStruct("values").get("total")).isNull();
    assertThat(value.getStruct("values").getStruct("none").get("value")).isNull();
    assertThat(value.getStruct("values").getStruct("none").getInt64("high")).isEqualTo(10);
    assertThat(value.getStruct("values").getStruct("mean").getFloat64("value")).isEqualTo(0.333333);
    assertThat(value.getString("error")).contains(huge.toString());
  }

  @Test
  void anAlertForOneEventNamesItAndHasItsStrings() {
    var view =
        new ViewOutline(
            "third",
            1,
            0,
            0,
            1,
            12,
            0,
            List.of(new Field("card", Field.Type.STRING)),
            List.of("n"),
            List.of(ValueType.INTEGER),
            new EventShape(10, List.of("card")));
    var event =
        new JudgedEvent("p/1", "shop", "authorization", new Stamp(20, 24), Map.of("card", "c1"));
    var alert =
        new ViewResult(
            event,
            25,
            Status.FINAL,
            AlertGrade.LIKELY,
            List.of(Bounds.of(3, 2, 3)),
            new ViewResult.Origin(2, List.of("n"), false));

    Struct value = new AlertRecords(view).toValue(alert);

    value.validate();
    assertThat(AlertRecords.toKey(alert)).isEqualTo("shop/authorization/p%2F1");
    assertThat(value)
        .hasToString(
            "Struct{view=third,version=2,id=p/1,key=shop,kind=authorization,earliest=20,latest=24,partial=false,status=final,grade=likely,values=Struct{card=Struct{value=c1},n=Struct{value=3,low=2,high=3}}}");
  }
}
