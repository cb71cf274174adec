package io.tidemark.cli.formats;

import io.tidemark.client.TidemarkClient;
import io.tidemark.host.StateFile;
import io.tidemark.node.Node;
import io.tidemark.server.transport.PeerHello;
import io.tidemark.wire.Format;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** The compiled classes of the modules that store or send bytes. */
final class ProductClasses {
  private static final List<Class<?>> ONE_OF_EACH_MODULE =
      List.of(Format.class, StateFile.class, Node.class, PeerHello.class, TidemarkClient.class);

  private ProductClasses() {}

  /** By names such as {@code io/tidemark/node/Node}. */
  static Map<String, ClassNode> read() throws IOException {
    Map<String, ClassNode> classes = new TreeMap<>();
    for (Class<?> one : ONE_OF_EACH_MODULE) {
      Path module =
          Path.of(URI.create(one.getProtectionDomain().getCodeSource().getLocation().toString()));
      try (FileSystem jar = Files.isDirectory(module) ? null : FileSystems.newFileSystem(module);
          Stream<Path> files = Files.walk(jar == null ? module : jar.getPath("/"))) {
        for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
          var node = new ClassNode();
          new ClassReader(Files.readAllBytes(file)).accept(node, ClassReader.SKIP_DEBUG);
          classes.put(node.name, node);
        }
      }
    }
    return classes;
  }
}
