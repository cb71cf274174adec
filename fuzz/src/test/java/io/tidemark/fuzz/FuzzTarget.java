package io.tidemark.fuzz;

import java.util.List;

/** Something that reads untrusted bytes. Whatever escapes from it is a finding. */
public interface FuzzTarget {
  /** Swallows the errors that the decoder declares, and no others. */
  void read(byte[] input) throws Exception;

  /** Sound inputs, made by the real encoders where there are any. */
  List<byte[]> seeds() throws Exception;

  /** The most that an input of a few kilobytes may make it allocate. */
  default long allowanceBytes() {
    return 16 << 20;
  }
}
