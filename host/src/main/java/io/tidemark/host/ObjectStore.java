package io.tidemark.host;

import java.util.List;
import java.util.Optional;

/**
 * Named objects that never change, and that all nodes share. Whatever a call has done, every later
 * call sees. A slash in a name ends a folder.
 *
 * <p>Any call may block for minutes, so it belongs in a job of a {@link Worker} that does nothing
 * else. A call that fails throws {@link ColdStoreException}, and may have taken effect all the
 * same.
 */
public interface ObjectStore {
  /**
   * Stores the first {@code length} bytes, whole and durably, unless the name is taken.
   *
   * @return false if it is. That may be the work of an earlier try within this very call
   */
  boolean create(String name, byte[] content, int length);

  /** Fewer bytes if the object ends first. Empty if there is no such object. */
  Optional<byte[]> read(String name, long offset, int maxBytes);

  /**
   * The first names that begin with a prefix, in order. All those with a slash after the prefix are
   * given once for each folder, up to and including that slash.
   */
  List<String> list(String prefix, int limit);

  /** It need not exist. */
  void delete(String name);
}
