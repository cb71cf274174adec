package io.tidemark.history;

import io.tidemark.history.Message.Part;
import io.tidemark.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The parts of one large block that have come so far, in order. It is immutable. */
record PartialBlock(List<Part> parts) {
  static final PartialBlock NONE = new PartialBlock(List.of());

  int bytes() {
    return parts.stream().mapToInt(part -> part.bytes().length).sum();
  }

  /**
   * A first part begins a block anew.
   *
   * @throws MalformedException if any other part is not the next of this block
   */
  PartialBlock with(Part next) {
    PartialBlock kept = next.offset() == 0 ? NONE : this;
    if (next.offset() != kept.bytes()
        || next.bytes().length > next.header().storedBytes() - next.offset()
        || !kept.parts.stream().allMatch(part -> part.header().equals(next.header()))) {
      throw new MalformedException("A part of a block does not follow the one before it.");
    }
    return new PartialBlock(Stream.concat(kept.parts.stream(), Stream.of(next)).toList());
  }

  /** The block, once all of it has come. It has been checked. */
  Optional<StoredBlock> complete() {
    if (parts.isEmpty() || bytes() < parts.get(0).header().storedBytes()) {
      return Optional.empty();
    }
    ByteBuffer stored = ByteBuffer.allocate(bytes());
    parts.forEach(part -> stored.put(part.bytes()));
    return Optional.of(new StoredBlock(parts.get(0).header(), stored.flip()).checked());
  }
}
