package io.tidemark.cli.audit;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "checkpoint",
    description = {
      "Prints a short text that commits, by SHA-256, to every event saved up to a stated frontier.",
      "Keep it where the cluster's operators can't change it. `audit --checkpoint` then shows any later change to that history."
    },
    sortOptions = false,
    footer = {
      "%nExits with 0 if it printed one, 1 if the end of a lane is missing or damaged, and 2 on misuse.",
      "%nExample:",
      "  tidemark checkpoint --url https://10.0.0.7:7400 --ca ca.pem > monday.txt"
    })
public final class CheckpointCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private SourceOptions source;

  @Override
  public Integer call() throws IOException {
    return source.run(this::print);
  }

  private int print(AuditSource history) throws IOException {
    AuditFindings findings = new AuditFindings();
    Optional<Checkpoint> made = new CheckpointMaker(history, findings).make();
    if (made.isEmpty()) {
      history.requireStillReachable();
      history.reportTo(findings);
      AuditReport report = findings.report(0, 0, 0, 0, List.of());
      PrintWriter err = spec.commandLine().getErr();
      report.notes().forEach(note -> err.println("Note: " + note));
      report.findings().forEach(finding -> err.println(finding.kind() + "  " + finding.detail()));
      err.println("No checkpoint was made.");
      return 1;
    }

    PrintWriter out = spec.commandLine().getOut();
    String text = made.get().toText();
    out.print(
        source.json()
            ? AuditCommand.JSON
                    .createObjectNode()
                    .put("frontier", made.get().frontierMicros())
                    .put("text", text)
                + "\n"
            : text);
    out.flush();
    return 0;
  }
}
