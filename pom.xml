<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.tidemark</groupId>
  <artifactId>tidemark</artifactId>
  <version>0.5.0</version>
  <packaging>pom</packaging>
  <description>Windowed totals and time joins that agree across nodes with imperfect clocks.</description>

  <modules>
    <module>protocol</module>
    <module>json</module>
    <module>client</module>
    <module>host</module>
    <module>testkit</module>
    <module>engine</module>
    <module>simulator</module>
    <module>server</module>
    <module>views</module>
    <module>files</module>
    <module>cli</module>
    <module>bench</module>
    <module>kafka</module>
    <module>connect</module>
    <module>fuzz</module>
  </modules>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <kafka.version>4.4.0</kafka.version>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The launcher sets this, for the version that the program shows. -->
    <build.commit>unknown</build.commit>
    <!-- Tests tagged "slow" are left out, unless the profile of that name asks for them alone. -->
    <excludedGroups>slow</excludedGroups>
    <!-- The ports that tests choose from. .ci/slow gives each test JVM its own. -->
    <test.ports>23000-31999</test.ports>
    <!-- Test JVMs live for seconds: the optimising compiler would only take cores from them. -->
    <argLine>-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m -XX:+UseSerialGC -Dslf4j.internal.verbosity=ERROR</argLine>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.netty</groupId>
        <artifactId>netty-bom</artifactId>
        <version>4.2.21.Final</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>com.fasterxml.jackson</groupId>
        <artifactId>jackson-bom</artifactId>
        <version>2.23.0</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>org.slf4j</groupId>
        <artifactId>slf4j-bom</artifactId>
        <version>2.0.20</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>software.amazon.awssdk</groupId>
        <artifactId>bom</artifactId>
        <version>2.59.7</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <!-- Calcite and Parquet name two versions, and a release would have both. -->
      <dependency>
        <groupId>org.locationtech.jts</groupId>
        <artifactId>jts-core</artifactId>
        <version>1.20.0</version>
      </dependency>
      <dependency>
        <groupId>org.gaul</groupId>
        <artifactId>s3proxy</artifactId>
        <version>4.4.0</version>
        <!-- The tests keep its objects in memory, and need none of the clouds behind it. -->
        <exclusions>
          <exclusion>
            <groupId>com.azure</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>com.google.cloud</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>io.grpc</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>com.github.openstack4j.core</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>com.github.openstack4j.core.connectors</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>org.apache.sshd</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>ch.qos.logback</groupId>
            <artifactId>*</artifactId>
          </exclusion>
          <exclusion>
            <groupId>software.amazon.awssdk</groupId>
            <artifactId>*</artifactId>
          </exclusion>
        </exclusions>
      </dependency>
      <dependency>
        <groupId>org.junit</groupId>
        <artifactId>junit-bom</artifactId>
        <version>5.14.5</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>com.dynatrace.hash4j</groupId>
        <artifactId>hash4j</artifactId>
        <version>0.31.0</version>
      </dependency>
      <dependency>
        <groupId>org.pcollections</groupId>
        <artifactId>pcollections</artifactId>
        <version>5.0.0</version>
      </dependency>
      <dependency>
        <groupId>it.unimi.dsi</groupId>
        <artifactId>fastutil-core</artifactId>
        <version>8.5.18</version>
      </dependency>
      <dependency>
        <groupId>info.picocli</groupId>
        <artifactId>picocli</artifactId>
        <version>4.7.7</version>
      </dependency>
      <dependency>
        <groupId>org.hdrhistogram</groupId>
        <artifactId>HdrHistogram</artifactId>
        <version>2.2.2</version>
      </dependency>
      <dependency>
        <groupId>com.tngtech.archunit</groupId>
        <artifactId>archunit</artifactId>
        <version>1.5.1</version>
      </dependency>
      <dependency>
        <groupId>org.duckdb</groupId>
        <artifactId>duckdb_jdbc</artifactId>
        <version>1.5.6.0</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
      <version>1.9.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.3.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.1</version>
        <configuration>
          <compilerArgs>
            <arg>-Xlint:all,-serial,-processing,-classfile,-try,-path,-options</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.5.4</version>
        <configuration>
          <environmentVariables>
            <!-- On a virtual machine, the first touch of one huge page can stop a node for a second. See journal/tests-and-luck.md. -->
            <TIDEMARK_JAVA_OPTS>-XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages</TIDEMARK_JAVA_OPTS>
            <TIDEMARK_PORTS>${test.ports}</TIDEMARK_PORTS>
            <!-- For the S3 server that the tests start. With these, the SDK asks no other address. -->
            <AWS_ACCESS_KEY_ID>tidemark-tests</AWS_ACCESS_KEY_ID>
            <AWS_SECRET_ACCESS_KEY>opens-nothing-but-the-tests-server</AWS_SECRET_ACCESS_KEY>
            <AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED>
          </environmentVariables>
          <properties>
            <configurationParameters>
              jqwik.reporting.onlyfailures=true
              jqwik.database=target/jqwik-database
            </configurationParameters>
          </properties>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.5.1</version>
        <configuration>
          <java>
            <googleJavaFormat>
              <version>1.28.0</version>
            </googleJavaFormat>
          </java>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>check</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- NullAway, and warnings as errors, unless -Dquick. That builds sooner, by how much was not measured. It is off so that
         nobody learns of a warning only from CI. Turn it on to run one test. See journal/static-analysis.md. -->
    <profile>
      <id>analysis</id>
      <activation>
        <!-- Error Prone uses the compiler's internals, so a JDK that it does not know builds without it. -->
        <jdk>[17,26)</jdk>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <properties>
        <errorprone.checks>-XepDisableAllChecks -Xep:NullAway:ERROR</errorprone.checks>
        <errorprone.tests>-proc:none</errorprone.tests>
        <errorprone.options>
          <!-- Ordinals are this project's wire codes and array indexes. -->
          -Xep:EnumOrdinal:OFF
          <!-- Records carry bytes so that they are not copied, and those records are not compared. -->
          -Xep:ArrayRecordComponent:OFF
          <!-- Each write and close in Netty returns a future, which is meant to be dropped. -->
          -Xep:FutureReturnValueIgnored:OFF
          <!-- Counts and times become doubles only to be shown. -->
          -Xep:LongDoubleConversion:OFF
          -XepOpt:NullAway:AnnotatedPackages=io.tidemark
          <!-- Frameworks set these fields, and call these methods, before anything else. -->
          -XepOpt:NullAway:ExcludedFieldAnnotations=picocli.CommandLine.Spec,picocli.CommandLine.Mixin,picocli.CommandLine.ParentCommand,picocli.CommandLine.Parameters,picocli.CommandLine.Option
          -XepOpt:NullAway:KnownInitializers=org.apache.kafka.connect.source.SourceTask.start,io.netty.channel.ChannelHandlerAdapter.handlerAdded
        </errorprone.options>
      </properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <failOnWarning>true</failOnWarning>
              <compilerArgs combine.children="append">
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <!-- The last version that runs on JDK 17. -->
                  <version>2.42.0</version>
                </path>
                <path>
                  <groupId>com.uber.nullaway</groupId>
                  <artifactId>nullaway</artifactId>
                  <version>0.14.4</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-compile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>-Xplugin:ErrorProne ${errorprone.checks} ${errorprone.options}</arg>
                  </compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>${errorprone.tests}</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- -Dthorough adds the rest of Error Prone's checks. It is off because it takes minutes on two cores. Turn it on before a push,
         as .ci/run does. See journal/quick-and-slow-tests.md. -->
    <profile>
      <id>thorough</id>
      <activation>
        <property>
          <name>thorough</name>
        </property>
      </activation>
      <properties>
        <errorprone.checks>-Xep:NullAway:ERROR</errorprone.checks>
        <!-- Tests get only the checks that Error Prone calls errors. A null fails a test anyway. -->
        <errorprone.tests>-Xplugin:ErrorProne -XepDisableAllWarnings -Xep:NullAway:OFF</errorprone.tests>
      </properties>
    </profile>
    <!-- One report on all modules, in coverage/target/site/jacoco-aggregate. It shows what the tests miss. It is off because it
         slows them. Turn it on when looking for untested code. See journal/static-analysis.md for the figures. -->
    <profile>
      <id>coverage</id>
      <modules>
        <module>coverage</module>
      </modules>
      <build>
        <plugins>
          <plugin>
            <groupId>org.jacoco</groupId>
            <artifactId>jacoco-maven-plugin</artifactId>
            <version>0.8.16</version>
            <executions>
              <execution>
                <goals>
                  <goal>prepare-agent</goal>
                </goals>
                <configuration>
                  <includes>
                    <include>io.tidemark.*</include>
                  </includes>
                  <propertyName>coverage.agent</propertyName>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <argLine>${coverage.agent} ${argLine}</argLine>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- The long tests, with real clusters and many seeds; what they add was not measured. They are off so that `mvn verify` stays
         under 10 minutes on two cores. Turn them on before a push, as .ci/run does. See journal/quick-and-slow-tests.md. -->
    <profile>
      <id>slow</id>
      <properties>
        <groups>slow</groups>
        <excludedGroups>none</excludedGroups>
      </properties>
    </profile>
  </profiles>
</project>
