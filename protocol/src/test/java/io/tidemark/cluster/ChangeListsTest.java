package io.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeListsTest {
  private static final ChangeHistory HUNDRED =
      ChangeHistory.of(IntStream.range(0, 100).mapToObj(id -> drop(id, id)).toList());

  @Test
  void anyListsAreReadBackEvenIfTheyPartAndMeetAgain() {
    var random = new Random(1);
    for (int run = 0; run < 500; run++) {
      List<List<Proposal>> lists = new ArrayList<>();
      var writing = new ChangeLists();
      var out = new WireWriter();
      for (int i = 0; i < 5; i++) {
        lists.add(
            IntStream.range(0, random.nextInt(6))
                .mapToObj(place -> drop(place, random.nextInt(5) / 4))
                .toList());
        writing.write(out, lists.get(i));
      }

      var reading = new ChangeLists();
      var in = new WireReader(out.toBytes());
      lists.forEach(list -> assertThat(reading.read(in)).isEqualTo(list));
      assertThat(in.remaining()).isZero();
    }
  }

  @Test
  void aFirstListHasTheBytesThatEarlierReleasesWrote() {
    assertThat(new ChangeLists().write(new WireWriter(), HUNDRED).toBytes())
        .isEqualTo(new WireWriter().list(HUNDRED, (to, one) -> one.writeTo(to)).toBytes());
  }

  @Test
  void aReferenceToChangesThatNeverCameIsRefused() {
    byte[] bytes = ChangeLists.after(HUNDRED).write(new WireWriter(), HUNDRED).toBytes();

    assertThatThrownBy(() -> ChangeLists.after(HUNDRED.subList(0, 99)).read(new WireReader(bytes)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aClientIsSentOnlyTheChangesThatItLacks() {
    var directory =
        new ClusterDirectory(Cluster.standard(1, Settings.DEFAULTS), HUNDRED, List.of("node"));
    int wholeBytes = directory.write(new WireWriter()).size();

    assertThat(bytesFor(directory, HUNDRED.subList(0, 99))).isLessThan(wholeBytes / 4);
    assertThat(bytesFor(directory, List.of(drop(0, 7)))).isEqualTo(wholeBytes);
    assertThat(bytesFor(directory, directory.withoutViews().history()))
        .as("for a client whose token has since been allowed to read")
        .isEqualTo(wholeBytes);
  }

  private static int bytesFor(ClusterDirectory directory, List<Proposal> known) {
    byte[] bytes = directory.writeFor(ChangeHistory.of(known).whole(), new WireWriter()).toBytes();
    assertThat(ClusterDirectory.read(new WireReader(bytes), ChangeLists.after(known)))
        .isEqualTo(directory);
    return bytes.length;
  }

  private static Proposal drop(int place, long id) {
    return new Proposal(
        1_000 + place,
        id,
        new MemberChange.Define(place, 0, 0, List.of(), List.of("view"), List.of()));
  }
}
