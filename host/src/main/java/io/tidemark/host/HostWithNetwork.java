package io.tidemark.host;

import io.tidemark.cluster.Layout;
import io.tidemark.time.Loop;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A host whose messages go through another network. */
public record HostWithNetwork(Host real, Network network) implements Host {
  @Override
  public void reached(Milestone milestone, long windowEndMicros) {
    real.reached(milestone, windowEndMicros);
  }

  @Override
  public Layout layout() {
    return real.layout();
  }

  @Override
  public int self() {
    return real.self();
  }

  @Override
  public Loop ownerLoop(int index) {
    return real.ownerLoop(index);
  }

  @Override
  public Loop loop() {
    return real.loop();
  }

  @Override
  public LinkHealth linkHealth() {
    return real.linkHealth();
  }

  @Override
  public String commandOptions() {
    return real.commandOptions();
  }

  @Override
  public String clusterId() {
    return real.clusterId();
  }

  @Override
  public Tuning tuning() {
    return real.tuning();
  }

  @Override
  public Disk disk() {
    return real.disk();
  }

  @Override
  public Optional<ObjectStore> coldStore() {
    return real.coldStore();
  }

  @Override
  public Worker worker(String name, Loop replyOn) {
    return real.worker(name, replyOn);
  }

  @Override
  public Runnable beginRead() {
    return real.beginRead();
  }

  @Override
  public Runnable beginViewWork(boolean keepsUp) {
    return real.beginViewWork(keepsUp);
  }

  @Override
  public ClockSource clock() {
    return real.clock();
  }

  @Override
  public RandomGenerator random() {
    return real.random();
  }

  @Override
  public TableHash tableHash() {
    return real.tableHash();
  }

  @Override
  public Counters counters() {
    return real.counters();
  }

  @Override
  public MemoryBudget memory() {
    return real.memory();
  }

  @Override
  public void halt(String reason, Throwable cause) {
    real.halt(reason, cause);
  }

  @Override
  public void adopt(Layout newer) {
    real.adopt(newer);
  }

  @Override
  public void restart() {
    real.restart();
  }
}
