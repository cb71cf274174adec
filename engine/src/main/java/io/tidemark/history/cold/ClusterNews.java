package io.tidemark.history.cold;

import io.tidemark.history.ClusterTimes;

/**
 * What an upload tells the store of its cluster, beside the description.
 *
 * @param storeKeys runs in the upload's job, before the manifest is written. It stores the uses of
 *     operations' keys that are earlier than {@link ClusterTimes#describedBeforeMicros}, since a
 *     restore does not search the lanes for those
 */
public record ClusterNews(ClusterTimes times, Runnable storeKeys) {
  public static ClusterNews withoutKeys(ClusterTimes times) {
    return new ClusterNews(times, () -> {});
  }
}
