package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds out how fast a running chronyd may slew the clocks, the monotonic one included. No command
 * asks the daemon for that, so this reads its command line and has chronyd print the configuration
 * that it names.
 */
final class ChronySlewRate {
  /** With 100 ppm for an error in the frequency, this makes the 500 that the engine allows for. */
  static final int MAX_PPM = 400;

  private static final double DEFAULT_PPM = 83_333.333;
  private static final Set<String> OPTIONS_WITH_VALUE =
      Set.of("-f", "-F", "-l", "-L", "-P", "-t", "-u");
  private static final List<Path> USUAL_FILES =
      List.of(Path.of("/etc/chrony/chrony.conf"), Path.of("/etc/chrony.conf"));

  private ChronySlewRate() {}

  static List<ProcessHandle> daemons() {
    return ProcessHandle.allProcesses()
        .filter(
            process -> commandLine(process).stream().limit(1).anyMatch(ChronySlewRate::isChronyd))
        .toList();
  }

  /** Why the monotonic clock can't be relied on while these daemons run, if it can't. */
  static Optional<String> objection(List<ProcessHandle> daemons, CommandShell shell) {
    if (daemons.isEmpty()) {
      return Optional.of(
          "chronyd's process can't be seen from here, so its maxslewrate is unknown");
    }
    for (ProcessHandle daemon : daemons) {
      try {
        double ppm = ppmOf(daemon, shell);
        if (!(ppm <= MAX_PPM)) {
          return Optional.of("chronyd may slew the clock by " + Math.round(ppm) + " ppm");
        }
      } catch (IOException | NumberFormatException e) {
        return Optional.of("chronyd's maxslewrate is unknown: " + e.getMessage());
      }
    }
    return Optional.empty();
  }

  private static double ppmOf(ProcessHandle daemon, CommandShell shell) throws IOException {
    List<String> words = commandLine(daemon);
    List<String> directives = new ArrayList<>();
    Optional<Path> file = USUAL_FILES.stream().filter(Files::exists).findFirst();
    for (int i = 1; i < words.size(); i++) {
      if (OPTIONS_WITH_VALUE.contains(words.get(i)) && ++i < words.size()) {
        file = words.get(i - 1).equals("-f") ? Optional.of(Path.of(words.get(i))) : file;
      } else if (i < words.size() && words.get(i).startsWith("-f")) {
        file = Optional.of(Path.of(words.get(i).substring(2)));
      } else if (i < words.size() && !words.get(i).startsWith("-")) {
        directives.add(words.get(i));
      }
    }
    // Directives on the command line take the place of the file. chronyd cuts them up as it reads.
    if (!directives.isEmpty()) {
      if (directives.stream().anyMatch(word -> word.matches("(?i)(include|confdir)\\b.*"))) {
        throw new IOException("its command line names further files");
      }
      return ppmIn(String.join(" ", directives), "(?:^| )");
    }
    Path config = file.orElseThrow(() -> new IOException("it has no configuration file"));
    String printed = printConfiguration(config, shell);
    ChronyFiles.requireUnchangedSince(daemon.info().startInstant().orElse(Instant.MIN), config);
    return ppmIn(printed, "(?m)^");
  }

  /** The last directive counts. */
  private static double ppmIn(String text, String directiveStart) {
    return Pattern.compile(directiveStart + "(?i)maxslewrate\\s+(\\S+)")
        .matcher(text)
        .results()
        .mapToDouble(match -> Double.parseDouble(match.group(1)))
        .reduce(DEFAULT_PPM, (earlier, later) -> later);
  }

  private static String printConfiguration(Path config, CommandShell shell) throws IOException {
    String program =
        Files.isExecutable(Path.of("/usr/sbin/chronyd")) ? "/usr/sbin/chronyd" : "chronyd";
    List<String> command = List.of(program, "-x", "-p", "-f", config.toString());
    CommandShell.Outcome printed = shell.run(command);
    if (printed.exitCode() != 0) {
      throw new IOException("'chronyd -p' said '" + printed.output() + "'");
    }
    return printed.output();
  }

  private static boolean isChronyd(String program) {
    return program.equals("chronyd") || program.endsWith("/chronyd");
  }

  /** Unlike {@link ProcessHandle#info}, this keeps the words apart for another user's process. */
  private static List<String> commandLine(ProcessHandle process) {
    try {
      byte[] bytes = Files.readAllBytes(Path.of("/proc", String.valueOf(process.pid()), "cmdline"));
      List<String> words = List.of(new String(bytes, StandardCharsets.UTF_8).split("\0"));
      // Another node on this machine may be printing the configuration right now.
      return words.contains("-p") ? List.of() : words;
    } catch (IOException e) {
      return List.of();
    }
  }
}
