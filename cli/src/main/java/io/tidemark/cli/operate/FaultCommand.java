package io.tidemark.cli.operate;

import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalFaults;
import io.tidemark.server.runtime.SetupException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fault",
    description = "Breaks a clock or the network of a local cluster.",
    footer = {
      "%nExamples:",
      "  tidemark fault --dir /tmp/six clock tokyo-0 --jump-ms 3600000",
      "  tidemark fault --dir /tmp/six cut london-0,frankfurt-0",
      "  tidemark fault --dir /tmp/six heal"
    })
public final class FaultCommand {
  @Mixin private DirOption dir;

  @Command(name = "clock", description = "Breaks the clock of a node or a gateway, or resets it.")
  void clock(
      @Parameters(paramLabel = "NODE") String name,
      @Option(names = "--jump-ms", paramLabel = "N", description = "Steps it.") Long jump,
      @Option(names = "--drift-ppm", paramLabel = "N", description = "Makes it gain or lose.")
          Long drift,
      @Option(names = "--freeze", description = "Stops it.") boolean freeze,
      @Option(
              names = "--widen-ms",
              paramLabel = "N",
              description = "Sets the half-width that it declares.")
          Long widen,
      @Option(names = "--reset", description = "Makes it good again, before any other change.")
          boolean reset) {
    if (jump == null && drift == null && widen == null && !freeze && !reset) {
      throw new SetupException(
          "Say what to do: --jump-ms, --drift-ppm, --freeze, --widen-ms or --reset.");
    }
    LocalCluster local = dir.open();
    Map<String, Object> fault = new HashMap<>(Map.of("reset", reset, "freeze", freeze));
    Optional.ofNullable(jump).ifPresent(ms -> fault.put("jump_ms", ms));
    Optional.ofNullable(drift).ifPresent(ppm -> fault.put("drift_ppm", ppm));
    Optional.ofNullable(widen).ifPresent(ms -> fault.put("widen_ms", ms));
    OptionalInt gateway = local.gateways().numberOf(name);
    if (gateway.isEmpty()) {
      local.faults().breakClock(local.file().numberOf(name), fault);
    } else if (!local.gateways().breakClock(gateway.getAsInt(), fault).join()) {
      throw new SetupException(name + " did not take the fault. Is it running?");
    }
  }

  @Command(
      name = "cut",
      description =
          "Cuts these nodes off from the others, but not from clients. Replaces any earlier cut.")
  void cut(@Parameters(paramLabel = "NODE", arity = "1..*", split = ",") List<String> names) {
    LocalCluster local = dir.open();
    local.faults().cut(names.stream().map(local.file()::numberOf).collect(Collectors.toSet()));
  }

  @Command(name = "slow", description = "Delays all that a node sends to other nodes.")
  void slow(
      @Parameters(paramLabel = "NODE") String name,
      @Option(names = "--ms", required = true, paramLabel = "N", description = "The delay.")
          long ms) {
    LocalCluster local = dir.open();
    local.faults().slow(local.file().numberOf(name), ms);
  }

  @Command(name = "heal", description = "Ends the cut, and every delay that `slow` set.")
  void heal() {
    LocalFaults faults = dir.open().faults();
    faults.heal();
    faults.hurry();
  }
}
