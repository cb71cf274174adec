package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

@OnCluster
class ExamplesTest {
  @Test
  void curlSendsAndReads() throws Exception {
    ProgramRun.find("curl");

    ProgramRun run =
        ProgramRun.run("", "sh", "examples/quickstart.sh", SharedClusters.plain().address(2));

    assertThat(run.exit()).as(run.output()).isZero();
    assertThat(run.output()).contains("\"final\",\"count\":1,\"sum\":1200", "\"signal\":\"s1\"");
  }

  @Test
  void pythonGoesRoundADeadNode() throws Exception {
    ProgramRun run =
        ProgramRun.run(
            "",
            "python3",
            "examples/quickstart.py",
            "http://127.0.0.1:1",
            SharedClusters.plain().address(3));

    assertThat(run.output()).endsWith("3 authorizations are final, for 4200 cents.\n");
  }

  @Test
  void thePythonPackagePassesItsOwnTests() throws Exception {
    ProgramRun.find("python3");

    ProgramRun run =
        ProgramRun.run("", "sh", "-c", "cd python && python3 -B -m unittest discover -s tests");

    assertThat(run.exit()).as(run.output()).isZero();
    assertThat(run.output()).containsPattern("Ran [1-9]\\d* tests");
  }
}
