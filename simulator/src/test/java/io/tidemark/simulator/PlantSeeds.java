package io.tidemark.simulator;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The seeds that have found each plant, newest first. A change to the engine changes what a seed
 * does, but not its settings and faults, so these are the best ones to try first.
 */
final class PlantSeeds {
  private static final Path FILE = Path.of("src/test/resources/plant-seeds.txt");
  private static final int KEPT = 8;

  private PlantSeeds() {}

  static synchronized List<Long> of(Plant plant) throws IOException {
    return read().getOrDefault(plant.name(), List.of());
  }

  static synchronized void remember(Plant plant, long seed) throws IOException {
    Map<String, List<Long>> all = read();
    List<Long> seeds =
        Stream.concat(Stream.of(seed), of(plant).stream()).distinct().limit(KEPT).toList();
    if (!seeds.equals(all.put(plant.name(), seeds))) {
      Files.write(FILE, all.entrySet().stream().map(PlantSeeds::line).toList());
    }
  }

  private static String line(Map.Entry<String, List<Long>> seeds) {
    return seeds.getValue().stream()
        .map(String::valueOf)
        .collect(joining(" ", seeds.getKey() + " ", ""));
  }

  private static Map<String, List<Long>> read() throws IOException {
    Map<String, List<Long>> all = new TreeMap<>();
    for (String line : Files.readAllLines(FILE)) {
      String[] words = line.split(" ");
      if (Plant.exists(words[0])) {
        all.put(words[0], Stream.of(words).skip(1).map(Long::valueOf).toList());
      }
    }
    return all;
  }
}
