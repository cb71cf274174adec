package io.tidemark.recovery.folder;

/**
 * What an operator's command can see in the data folder of a stopped node.
 *
 * @param finding what the next start would find
 * @param endMicros the latest frontier in its journal, or {@code BEGINNING}
 * @param fingerprint it differs for each copy of the folder, and changes with each seal
 */
public record FolderReport(FolderFinding finding, long endMicros, String fingerprint) {
  public boolean isDoubted() {
    return finding.countsAsLost();
  }
}
