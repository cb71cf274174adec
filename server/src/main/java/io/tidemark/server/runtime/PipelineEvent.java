package io.tidemark.server.runtime;

/** News that a node sends down the pipeline of each client connection, as a Netty user event. */
public enum PipelineEvent {
  /** The node will stop in a moment, and its clients should move to another. */
  SHUTTING_DOWN,

  /** The node has a newer layout. */
  MEMBERS_CHANGED
}
