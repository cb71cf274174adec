package peer;

import java.util.Map;

/** What is sent to a job, and how its results are checked. */
interface Trial {
  interface Receiver {
    /** Returns the last second of the result's window. */
    long take(byte[] result);
  }

  /** Sends all events of one producer, each when it is due. */
  void send(int producer);

  /** For one consumer's thread. */
  Receiver receiver();

  /** Once all threads have ended: adds its figures, and says whether the results were right. */
  boolean check(Cluster cluster, Map<String, Object> figures) throws Exception;
}
