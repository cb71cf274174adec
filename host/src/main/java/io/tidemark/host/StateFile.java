package io.tidemark.host;

import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that holds one value, and is read and replaced whole. After a crash it has its old
 * value or its new one. Its calls block, so a loop writes it through a {@link StateSaver}.
 *
 * <p>A file that is missing or damaged has no value, and its user must be able to get that again
 * from elsewhere. A sound file of a version that this build does not read is neither, and is
 * refused. A disk that refuses a call is no proof of damage, so its exception is passed on.
 *
 * <pre>
 * crc32c of the rest:int32  version:int8  value
 * </pre>
 *
 * @param path within the data folder, such as {@code members/layout}
 * @param decoder throws {@link MalformedException} or {@link IllegalArgumentException} if the bytes
 *     are no value
 */
public record StateFile<T>(
    String path, Format format, Decoder<T> decoder, BiConsumer<T, WireWriter> encoder) {
  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);

  /** No array has more, so no longer file was written here. Its checksum shows it to be damaged. */
  private static final int MAX_BYTES = Integer.MAX_VALUE - 8;

  /** Reads a value of any version that the file's format allows. */
  public interface Decoder<T> {
    T decode(WireReader in, int version);
  }

  /** For a file whose readable versions all have one layout. */
  public StateFile(
      String path,
      Format format,
      Function<WireReader, T> decoder,
      BiConsumer<T, WireWriter> encoder) {
    this(path, format, (in, version) -> decoder.apply(in), encoder);
  }

  /**
   * Never changes the disk.
   *
   * @throws UnusableFolderException if the file is sound, but this build does not read its version
   */
  public Optional<T> read(Disk disk) throws IOException {
    try {
      return verified(disk).map(this::decode);
    } catch (MalformedException | IllegalArgumentException e) {
      LOG.warn("The file {} is damaged, and counts as missing. {}", path, e.getMessage());
      return Optional.empty();
    }
  }

  private T decode(WireReader in) {
    int version = in.int8();
    if (!format.reads(version)) {
      throw new UnusableFolderException(
          "The format of the file %s is %d, and this program reads only format %s. Run the release that wrote it."
              .formatted(path, version, format.readableVersions()));
    }
    return decoder.decode(in, version);
  }

  /** The format in which the file was written, unless it is missing or damaged. */
  public Optional<Integer> formatVersion(Disk disk) throws IOException {
    try {
      return verified(disk).map(WireReader::int8);
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** The value is durable when this returns. It is safe to repeat after a failure. */
  public void write(Disk disk, T value) throws IOException {
    replace(disk, encode(value));
  }

  byte[] encode(T value) {
    WireWriter out = new WireWriter().int8(format.version());
    encoder.accept(value, out);
    return Checksums.prefixed(out.toBytes()).toBytes();
  }

  void replace(Disk disk, byte[] content) throws IOException {
    String temporary = path + ".new";
    try (Disk.File file = disk.open(temporary)) {
      file.truncate(0);
      file.write(0, content, 0, content.length);
      file.sync();
    }
    disk.rename(temporary, path);
  }

  /** As {@link #encode} gave it. No bytes if the file is missing or damaged. */
  byte[] soundContent(Disk disk) throws IOException {
    try {
      byte[] content = content(disk).orElse(new byte[0]);
      Checksums.verified(content);
      return content;
    } catch (MalformedException | EOFException e) {
      return new byte[0];
    }
  }

  private Optional<WireReader> verified(Disk disk) throws IOException {
    return content(disk).map(Checksums::verified);
  }

  private Optional<byte[]> content(Disk disk) throws IOException {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    try (Disk.File file = disk.open(path)) {
      byte[] bytes = new byte[(int) Math.min(file.sizeBytes(), MAX_BYTES)];
      file.read(0, bytes, 0, bytes.length);
      return Optional.of(bytes);
    }
  }
}
