package io.tidemark.kafka;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WrongSettingsException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The settings by which the intake and the connectors reach their Tidemark cluster. */
public class TidemarkOptions extends AbstractConfig {
  private static final Logger LOG = LoggerFactory.getLogger(TidemarkOptions.class);

  public static final String NODES = "tidemark.nodes";
  public static final String REGION = "tidemark.region";
  public static final String TOKEN = "tidemark.token";
  public static final String AUTHORITY = "tidemark.authority";

  protected TidemarkOptions(ConfigDef definition, Map<String, String> values) {
    super(definition, values, false);
  }

  protected static ConfigDef common() {
    return new ConfigDef()
        .define(
            NODES,
            ConfigDef.Type.LIST,
            Importance.HIGH,
            "Addresses of a few nodes, such as http://127.0.0.1:7400.")
        .define(
            REGION,
            ConfigDef.Type.STRING,
            null,
            Importance.MEDIUM,
            "The worker's region. By default, that of the first node that answers.")
        .define(
            TOKEN,
            ConfigDef.Type.PASSWORD,
            null,
            Importance.MEDIUM,
            "A token, if the cluster has them.")
        .define(
            AUTHORITY,
            ConfigDef.Type.STRING,
            null,
            Importance.MEDIUM,
            "A PEM file with the authority that signed the nodes' certificates.");
  }

  /**
   * Null while no node answers. A worker never restarts a task that has failed, so this throws only
   * for wrong settings.
   */
  public @Nullable TidemarkClient tryToConnect() {
    ClientConfig config = clientConfig();
    try {
      return TidemarkClient.connect(config);
    } catch (WrongSettingsException | IllegalArgumentException e) {
      throw new ConnectException(e.getMessage(), e);
    } catch (IOException e) {
      LOG.warn("The task waits for its cluster. {}", e.getMessage());
      return null;
    }
  }

  private ClientConfig clientConfig() {
    ClientConfig config =
        new ClientConfig(getList(NODES))
            .region(getString(REGION))
            .token(getPassword(TOKEN) == null ? null : getPassword(TOKEN).value())
            .deadline(Duration.ofSeconds(5));
    try {
      return getString(AUTHORITY) == null ? config : config.trust(Path.of(getString(AUTHORITY)));
    } catch (IOException e) {
      throw new ConnectException(e.getMessage(), e);
    }
  }
}
