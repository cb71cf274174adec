package io.tidemark.owner.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.wire.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScratchFileTest {
  private static final int PIECE_BYTES = 128 << 10;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ScratchFile file = new ScratchFile(disk, 1, bytes -> bytes / 64);

  private static byte[] content(int number) {
    byte[] bytes = new byte[PIECE_BYTES];
    Arrays.fill(bytes, (byte) number);
    return bytes;
  }

  private ScratchFile.Piece append(int number) throws DamagedException {
    return file.tryTo(writing -> writing.append(content(number), PIECE_BYTES)).orElseThrow();
  }

  private static byte[] read(ScratchFile.Piece piece, int number) throws DamagedException {
    return piece.read(Checksums.of(content(number), 0, PIECE_BYTES));
  }

  @Test
  void theOldestPagesGiveTheirRoomBackWhileNewerOnesStay() throws IOException {
    List<ScratchFile.Piece> pieces = new ArrayList<>();
    for (int number = 0; number < 16; number++) {
      pieces.add(append(number));
    }

    for (int number = 0; number < 15; number++) {
      file.free(List.of(pieces.get(number)));
      file.shrink();

      assertThat(disk.usedBytes()).isLessThanOrEqualTo((16L - number) * PIECE_BYTES);
      assertThat(read(pieces.get(number + 1), number + 1)).isEqualTo(content(number + 1));
    }
    file.delete();
    assertThat(disk.paths()).isEmpty();
  }

  @Test
  void aPieceIsNotLostWithASegmentThatWasEmptiedJustBefore() throws IOException {
    file.free(List.of(append(1)));
    ScratchFile.Piece piece = append(2);

    file.shrink();

    assertThat(read(piece, 2)).isEqualTo(content(2));
  }

  @Test
  void aSegmentThatHasGoneIsDamage() throws IOException {
    ScratchFile.Piece piece = append(1);

    disk.lose("spill/");

    assertThatThrownBy(() -> read(piece, 1)).isInstanceOf(DamagedException.class);
  }
}
