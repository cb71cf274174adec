package io.tidemark.host;

import io.tidemark.cluster.Layout;
import io.tidemark.time.Loop;
import java.util.Optional;

/** Passes every call on to another host, so that a variant need only name what differs. */
public interface ForwardingHost extends Host {
  Host real();

  @Override
  default RunResources resources() {
    return real().resources();
  }

  @Override
  default Network network() {
    return real().network();
  }

  @Override
  default void reached(Milestone milestone, long windowEndMicros) {
    real().reached(milestone, windowEndMicros);
  }

  @Override
  default Layout layout() {
    return real().layout();
  }

  @Override
  default int self() {
    return real().self();
  }

  @Override
  default Loop ownerLoop(int index) {
    return real().ownerLoop(index);
  }

  @Override
  default ForkJoin forkJoin() {
    return real().forkJoin();
  }

  @Override
  default Loop loop() {
    return real().loop();
  }

  @Override
  default LinkHealth linkHealth() {
    return real().linkHealth();
  }

  @Override
  default String commandOptions() {
    return real().commandOptions();
  }

  @Override
  default String clusterId() {
    return real().clusterId();
  }

  @Override
  default Tuning tuning() {
    return real().tuning();
  }

  @Override
  default Disk disk() {
    return real().disk();
  }

  @Override
  default Optional<ObjectStore> coldStore() {
    return real().coldStore();
  }

  @Override
  default Worker worker(String name, Loop replyOn) {
    return real().worker(name, replyOn);
  }

  @Override
  default Runnable beginRead() {
    return real().beginRead();
  }

  @Override
  default Runnable beginViewWork(boolean keepsUp) {
    return real().beginViewWork(keepsUp);
  }

  @Override
  default Runnable beginViewRead() {
    return real().beginViewRead();
  }

  @Override
  default ClockSource clock() {
    return real().clock();
  }

  @Override
  default void halt(String reason, Throwable cause) {
    real().halt(reason, cause);
  }

  @Override
  default void contained(ContainedFailure failure) {
    real().contained(failure);
  }

  @Override
  default void adopt(Layout newer) {
    real().adopt(newer);
  }

  @Override
  default void restart() {
    real().restart();
  }
}
