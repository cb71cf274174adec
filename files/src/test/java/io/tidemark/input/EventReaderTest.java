package io.tidemark.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.input.EventReader.Mode;
import io.tidemark.time.Stamp;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventReaderTest {
  private static final String HEADER = "id,key,kind,amount,sent,note\n";

  private final List<InputRow> rows = new ArrayList<>();
  private final Set<Mode> modes = EnumSet.of(Mode.REFUSE_UNKNOWN_COLUMNS);
  private InputMapping mapping =
      new InputMapping(null, null, 0, Map.of(), Map.of(), null, null, Set.of("note"));
  private List<Field> fields = List.of();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,key,kind,amount\n7,Bäckerei,authorization,990\n8,Bäckerei,signal,\n",
        "id,key,kind,amount\n8,Bäckerei,signal,\n7,Bäckerei,authorization,990",
        "\uFEFFID,Key,KIND,Amount\r\n7,Bäckerei,Authorization,990\r\n8,Bäckerei,SIGNAL,\r\n",
        "id,key,kind,amount\r7,Bäckerei,authorization,990\r8,Bäckerei,signal,\r",
        "sep=;\nid;key;kind;amount\n7;Bäckerei;authorization;990\n8;Bäckerei;signal;\n;;;\n",
        "id\tkey\tkind\tamount\n7\tBäckerei\tauthorization\t990\n8\tBäckerei\tsignal\t\n",
        "id, key, kind, amount\n7, Bäckerei , authorization, 990\n\n8, Bäckerei, signal, \n",
        "id,key,kind,amount,\n7,Bäckerei,authorization,990,\n8,Bäckerei,signal,,\n",
        "Sales in May,,,\n\n'id','key','kind','amount'\n'7','Bäckerei','authorization','990'\n"
            + "'8','Bäckerei','signal',''\n",
        ",id,key,kind,amount\n0,7,Bäckerei,authorization,990.0\n1,8,Bäckerei,signal,\n",
        "\tid\tkey\tkind\tamount\n0\t7\tBäckerei\tauthorization\t990.0\n1\t8\tBäckerei\tsignal\t\n",
        "id,key,kind,amount\n7,Bäckerei,authorization,990\nid,key,kind,amount\n8,Bäckerei,signal,\n",
        "\uFEFF'id',key,kind,amount\n7,Bäckerei,authorization,990\n"
            + "\uFEFF'ID',Key,Kind,Amount\n8,Bäckerei,signal,\n",
        "{'id':7,'key':'Bäckerei','kind':'authorization','amount':990.0,'device':null}\n"
            + "{'id':8,'key':'B\\u00e4ckerei','kind':'signal','amount':null}",
        " [\n{'ID':'7',\n'key':'Bäckerei','kind':'authorization','amount':'990','note':{'id':[1]}},\n"
            + "{'id':'8','key':'Bäckerei','kind':'signal'}\n]\n"
      })
  void aFileAsPeopleSaveItGivesTheSameEvents(String text) throws IOException {
    read(text.replace('\'', '"'));

    assertThat(events())
        .containsExactlyInAnyOrder(
            Event.authorization("7", "Bäckerei", 990), Event.signal("8", "Bäckerei"));
  }

  @Test
  void optionsTurnAnExportIntoEvents() throws IOException {
    mapping =
        new InputMapping(
            "Paid at",
            null,
            200,
            Map.of("key", "Shop", "amount", "Total", "device", "Card"),
            Map.of("kind", "authorization"),
            "may-",
            2,
            Set.of());
    fields = List.of(new Field("card", Field.Type.STRING), new Field("items", Field.Type.BIGINT));

    read("Paid at,Shop,Total,Card,Items\n1970-01-01 00:00:01,tools,30,c1,2\n5000,tools,7.5,,\n");

    assertThat(events())
        .containsExactly(
            Event.authorization("may-1", "tools", 3000)
                .withDevice("c1")
                .withStamp(new Stamp(999_900, 1_000_100))
                .withFields(List.of("c1", 2L)),
            Event.authorization("may-2", "tools", 750).withStamp(new Stamp(4_900, 5_100)));
  }

  @Test
  void aFaultOfTheHeaderNamesItsCauseAndTheOption() {
    assertThatThrownBy(() -> read("Invoice;Shop;amount\n"))
        .hasMessageContainingAll(
            "'Invoice', 'Shop'", "--column key=", "--id-prefix", "--value kind=");
    assertThatThrownBy(() -> read("id,key,kind,currency\n"))
        .hasMessageContaining("--ignore 'currency'");
    assertThatThrownBy(() -> read("id,key,kind,KEY\n")).hasMessageContaining("'KEY' twice");
    assertThatThrownBy(() -> read(HEADER.getBytes(UTF_16))).hasMessageContaining("UTF-16");
  }

  @Test
  void aRowAboveTheHeaderIsNotTakenForATitle() {
    assertThatThrownBy(() -> read("a1,m,signal\nid,key,kind\nz1,m,signal\n"))
        .hasMessageContaining("Line 1 is the header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,key,kind\ns,m,signal\n", "{'id':'s','key':'m','kind':'signal'}"})
  void aRenamingOfNothingIsAnError(String text) {
    mapping =
        new InputMapping(null, null, 0, Map.of("device", "till"), Map.of(), null, null, Set.of());

    assertThatThrownBy(() -> read(text.replace('\'', '"')))
        .hasMessageContaining("no column 'till'");
  }

  @Test
  void eachFaultyRowIsNamedByItsLine() throws IOException {
    String text =
        "\r\nid,key,kind,amount,\r\n"
            + "a1,m,authorization,1,200\r\n"
            + "a2,m,authorization,12\r\n"
            + "a3,m,authorization,1,200,\r\n"
            + "a4,Crêpe,authorization,5,\r\n"
            + ("a5," + "m".repeat(257) + ",authorization,5,\r\n")
            + ("a6," + "m".repeat(256) + ",authorization,5,\r\n")
            + "Total,,,23,\r\n"
            + "a7,m,authorization,\"5,\r\n";

    read(text.getBytes(ISO_8859_1));

    assertLines(
        "3: Cell 5 has a value",
        "4: The row has only 4 cells",
        "5: The row has 6 cells",
        "6: .*not UTF-8",
        "7: .*256 bytes",
        "8: a6",
        "9: 'key' is missing",
        "10: .*quote is never closed");
  }

  @Test
  void faultyJsonIsNamedByItsLineToo() throws IOException {
    read(
        """

        [{"id": "a", "key": "m", "kind": "signal", "till": 4},
         {"id": "b", "ID": "c", "key": "m", "kind": "signal"},
         {"id": ["d"], "key": "m", "kind": "signal"},
         {"id": "\\ud800", "key": "m", "kind": "signal"}, [],
         {"id": "e", "key": "m", "kind": "signal"}
        """);

    assertLines(
        "2: .*--ignore 'till'",
        "3: .*more than once",
        "4: .*string or a number",
        "5: .*not UTF-8",
        "5: .*JSON object",
        "6: e",
        "7: .*ends too early");
  }

  @Test
  void aLastRowOfAPipeWithoutALineEndMayHaveBeenCutInItsLastCell() throws IOException {
    modes.add(Mode.LIVE);

    read("id,key,kind,sent,amount\r\na1,m,authorization,5,1200\r\na2,m,authorization,5,12");

    assertLines("2: a1", "3: The row has no line end");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "a1,m,authorization,1200,5,\n",
        HEADER + "a1,m,authorization,1200,5,\r\n",
        HEADER + "a1,m,authorization,1200,5,\"two\nlines\"\n",
        "\n{\"id\": \"a1\", \"key\": \"m\", \"kind\": \"signal\"}\n"
      })
  void aRowOfAPipeIsTakenBeforeAnyMoreIsAwaited(String text) {
    modes.add(Mode.LIVE);
    InputStream silence =
        new InputStream() {
          @Override
          public int read() {
            throw new AssertionError("A pipe would block here.");
          }
        };
    var pipe = new SequenceInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)), silence);

    assertThatThrownBy(() -> read(pipe)).hasStackTraceContaining("would block");
    assertLines("2: a1");
  }

  @Test
  void inAPipeQuotesKeepTheirMeaningAndOnlyJsonGoesOnAfterBrokenSyntax() throws IOException {
    modes.add(Mode.LIVE);

    read(
        HEADER
            + "\"a,\"\"1\",m,signal,,5,\"x\"\"\ny\"\n"
            + "a\"2,m,signal,,5,\n"
            + "\" a4\",m,signal,,5,\n"
            + "\"a\"3,m,signal,,5,\n"
            + "a5,m,signal,,5,\n");
    read("{\"id\": \"s1\", \"key\":\n{\"id\": \"s2\", \"key\": \"m\", \"kind\": \"signal\"}\n");

    assertLines(
        "2: a,\"1",
        "4: a\"2",
        "5:  a4",
        "6: The row is not valid CSV.*The rest was not read",
        "1: This is not valid JSON",
        "2: s2");
  }

  @Test
  void noLineOfAPipedCellThatIsTooLongBecomesAnEvent() throws IOException {
    modes.add(Mode.LIVE);
    String inner = "inner,m,signal,,5,\n";

    read(HEADER + "a,m,signal,,5,\"" + inner.repeat(60_000) + "\"\n");
    read(HEADER + "a,m,signal,,5,\"" + "x".repeat(1_100_000) + "\n" + inner + "\"\n");

    assertLines("2: .*The rest was not read", "2: .*The rest was not read");
  }

  @Test
  void aBrokenRowOfSeveralLinesEndsAPipe() throws IOException {
    modes.add(Mode.LIVE);

    read(HEADER + "a,m,signal,,5,\n\nb,m,signal,,5,\"a\n12\" pie\ninner,m,signal,,5,\n\"\n");

    assertLines("2: a", "4: .*The rest was not read");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"b\" ,m,signal,,5,\"hello",
        "\"b\" ,m,signal,,5,\"say \"\"hello\"\"",
        "\"b\" ,m,signal,,5,\"",
        "\"TV 55\"\",m,signal,,5,\"hello",
        "\"TV 55\"\",m,signal,,5,\"\"\"hello\"\"",
        "b,m,signal,,5, \"hello"
      })
  void soDoesOneWhoseLineEndsInsideAQuote(String line) throws IOException {
    modes.add(Mode.LIVE);

    for (char separator : ",;|\t".toCharArray()) {
      read((HEADER + line + "\ninner,m,signal,,5,\nbye\"\n").replace(',', separator));
    }

    String stop = "2: .*The rest was not read";
    assertLines(stop, stop, stop, stop);
  }

  @Test
  void aPipeEndsAtItsFirstRowThatIsNotValidCsv() throws IOException {
    modes.add(Mode.LIVE);
    String tooLong = "x".repeat(1_100_000);

    for (String cell :
        List.of(tooLong, '"' + tooLong + '"', "\"12\" pie\"", "\"12\" pie", " \"a, b\"", "a,b")) {
      rows.clear();
      read(HEADER + "a,m,signal,,5," + cell + "\nb,m,signal,,5,\n");

      assertLines("2: .*The rest was not read");
    }
  }

  @Test
  void butGoesOnAfterAValidRowWithABadValue() throws IOException {
    modes.add(Mode.LIVE);

    read(HEADER + "a,m,authorization,x,5,\nb,m,signal,,5, \"quoted\"\n");

    assertLines("2: 'amount' is 'x'", "3: b");
  }

  @Test
  void aFileWithASpaceBeforeAnOpenQuoteEndsThereToo() throws IOException {
    read(HEADER + "a,m,signal,,5, \"hello\ninner,m,signal,,5,bye\"\n");

    assertLines("2: Cell 6 has a space before its quote.*The rest was not read");
  }

  @Test
  void aKindMayHaveAColumnsName() throws IOException {
    mapping =
        new InputMapping(null, null, 0, Map.of("id", "Signal"), Map.of(), null, null, Set.of());

    read("Signal,key,kind\na,m,signal\n");

    assertLines("2: a");
  }

  @Test
  void aDateNeedsItsTimeFromAnotherColumnOrTheUser() throws IOException {
    String text = "id,key,kind,Date,Time\na,m,signal,1970-01-02,9:01\n";
    for (String timeOfDay : new String[] {null, "Time", "00:00"}) {
      mapping =
          new InputMapping("Date", timeOfDay, 0, Map.of(), Map.of(), null, null, Set.of("Time"));
      read(text);
    }

    assertLines("2: .*date without a time.*--time-of-day", "2: a", "2: a");
    rows.remove(0);
    assertThat(events())
        .map(event -> event.savedStamp().earliest() / 60_000_000)
        .containsExactly(33 * 60 + 1L, 24 * 60L);
  }

  @Test
  void rowsBelowAHeaderInAnotherOrderAreNotRead() throws IOException {
    modes.add(Mode.LIVE);

    read("id,key,kind\na,m,signal\nkey,id,kind\nm,b,signal\n");

    assertLines("2: a", "3: .*another order");
  }

  @Test
  void rowsBelowAHeaderWithAnotherColumnAreNotRead() throws IOException {
    modes.add(Mode.LIVE);

    read("id,key,kind,amount\na,m,authorization,900\nid,key,kind,fee\nb,m,authorization,3\n");

    assertLines("2: a", "3: .*other columns");
  }

  @Test
  void aRepeatedHeaderIsNoEventWhenOnlyOneColumnIsRead() throws IOException {
    mapping =
        new InputMapping(
            null,
            null,
            0,
            Map.of("key", "Shop"),
            Map.of("kind", "signal"),
            "p",
            null,
            Set.of("Cashier"));

    read("Shop,Cashier\nbakery,Ann\nShop,Cashier\nbar,Shop\nShop,Till\nbar,t1\n");

    assertLines("2: p1", "4: p2", "5: .*other columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Shop;Fee;Online", "Shop;Fee;Total", "Online;Fee;Shop;Tax", "Bar;Fee;Online"})
  void aRowWithAColumnsNameEndsAPipeIfThatIsReadOrTheRowIsNoEvent(String header)
      throws IOException {
    modes.add(Mode.LIVE);
    Map<String, String> read = Map.of("key", "Shop", "amount", "Total");
    mapping =
        new InputMapping(
            null, null, 0, read, Map.of("kind", "authorization"), "p", null, Set.of("Online"));

    read("Shop;Total;Online\nbar;x;no\nbar;9;online\n" + header + "\nbar;3;no\n");

    assertLines("2: .*'x'", "3: p2", "4: .*other columns");
  }

  @Test
  void anAddedFieldMayHoldAColumnsName() throws IOException {
    modes.add(Mode.LIVE);
    fields = List.of(new Field("country", Field.Type.STRING));

    read("id,key,kind,country\na,m,signal,ID\nb,m,signal,US\ncountry,key,kind,id\n");

    assertLines("2: a", "3: b", "4: .*another order");
  }

  @Test
  void aHeaderThatSharesOnlyAddedFieldsNamesIsNoEvent() throws IOException {
    fields = List.of(new Field("country", Field.Type.STRING), new Field("city", Field.Type.STRING));
    mapping = allOfKind("signal");

    read("id,key,country,city\na,m,US,Reno\nref,shop,city,country\nb,m,Reno,US\n");

    assertLines("2: a", "3: .*other columns");
  }

  @Test
  void anAddedFieldWithItsOwnNameShowsAHeaderDespiteANumber() throws IOException {
    fields = List.of(new Field("country", Field.Type.STRING));
    mapping = allOfKind("authorization");

    read("id,key,amount,country\na,m,5,ID\nref,shop,2024,country\nb,m,5,US\n");

    assertLines("2: a", "3: .*other columns");
  }

  @Test
  void aColumnOfRowNumbersHasNoNameToCount() throws IOException {
    modes.add(Mode.LIVE);
    Map<String, String> read = Map.of("key", "Shop", "amount", "Total");
    mapping =
        new InputMapping(null, null, 0, read, Map.of("kind", "authorization"), "p", null, Set.of());

    read(";Shop;Total\n0;bar;9\n;Shop;Fee\n0;bar;3\n");

    assertLines("2: p1", "3: .*other columns");
  }

  @Test
  void aPipeKeepsTheLineEndsWithinACell() throws IOException {
    modes.add(Mode.LIVE);

    read("id,key,kind,device\r\na,m,signal,\"1\r\n2\r3\n\r\"\r\nb,m,signal,x\r\n");

    assertLines("2: a", "7: b");
    assertThat(events().get(0).device()).isEqualTo("1\r\n2\r3\n\r");
  }

  @Test
  void twoPrefixesNeverGiveTheSameId() {
    assertThatThrownBy(
            () -> new InputMapping(null, null, 0, Map.of(), Map.of(), "part1", null, Set.of()))
        .hasMessageContaining("part1-");
  }

  @Test
  void moneyInAnIntegerFieldIsNotCutToWholeUnits() throws IOException {
    mapping = new InputMapping(null, null, 0, Map.of(), Map.of(), null, 2, Set.of());
    fields = List.of(new Field("fee", Field.Type.BIGINT));

    read("id,key,kind,amount,fee\na,m,authorization,12.50,2.00\nb,m,authorization,12.50,200.0\n");

    assertLines("2: 'fee' is '2.00'.*only 'amount'", "3: b");
  }

  private static InputMapping allOfKind(String kind) {
    return new InputMapping(null, null, 0, Map.of(), Map.of("kind", kind), null, null, Set.of());
  }

  private void assertLines(String... starts) {
    assertThat(rows).hasSameSizeAs(starts);
    for (int i = 0; i < starts.length; i++) {
      InputRow row = rows.get(i);
      assertThat(row.line() + ": " + (row instanceof InputRow.Faulty bad ? bad.fault() : row.id()))
          .matches(starts[i] + ".*");
    }
  }

  private List<Event> events() {
    assertThat(rows).allMatch(InputRow.Sound.class::isInstance);
    return rows.stream().map(row -> ((InputRow.Sound) row).event()).toList();
  }

  private void read(String text) throws IOException {
    read(text.getBytes(UTF_8));
  }

  private void read(byte[] bytes) throws IOException {
    read(new ByteArrayInputStream(bytes));
  }

  private void read(InputStream in) throws IOException {
    EventReader reader = new EventReader(in, mapping, Settings.DEFAULTS, fields, modes);
    for (InputRow row; (row = reader.next()) != null; ) {
      rows.add(row);
    }
    reader.requireNamedColumns();
  }
}
