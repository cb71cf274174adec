package io.tidemark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Field;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.Status;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewOutline;
import io.tidemark.result.ViewResult;
import java.math.BigInteger;
import java.util.List;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;

class AlertRecordsTest {
  @Test
  void anAlertWithMixedKeysAndAHugeSumIsStillWritten() {
    List<Field> columns =
        List.of(new Field("card", Field.Type.STRING), new Field("till", Field.Type.BIGINT));
    var view = new ViewOutline("spend", 1, 0, 1, 10, 0, columns, List.of("n", "total"));
    BigInteger huge = BigInteger.ONE.shiftLeft(63);
    var alert =
        new ViewResult(
            ViewKey.of(List.of("a/%", 7L)),
            5,
            Status.FINAL,
            AlertGrade.LIKELY,
            List.of(
                new Bounds(BigInteger.TWO, BigInteger.ONE, BigInteger.TEN),
                new Bounds(BigInteger.ONE, BigInteger.ONE, huge)));

    Struct value = new AlertRecords(view).toValue(alert);

    value.validate();
    assertThat(AlertRecords.toKey(alert)).isEqualTo("a%2F%25/7");
    assertThat(value.getArray("key")).containsExactly("a/%", "7");
    assertThat(value.getBoolean("partial")).isTrue();
    assertThat(value.getStruct("values").getStruct("n").getInt64("high")).isEqualTo(10);
    assertThat(value.getStruct("values").get("total")).isNull();
    assertThat(value.getString("error")).contains(huge.toString());
  }
}
