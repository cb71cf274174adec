package io.tidemark.recovery.folder;

import io.tidemark.lane.store.Standing;

/** Why a node does not take its data folder for current. The order is part of the format. */
public enum FolderFinding {
  NONE(Standing.CURRENT, "Its data folder is current"),
  /** An operator has vouched for the folder while the node was stopped. */
  ADOPTED(Standing.CURRENT, "Its data folder has been adopted"),
  COPY(Standing.UNPROVEN, "Its data folder is a copy"),
  NO_MARK(
      Standing.UNPROVEN,
      "Its mark of what was synced is missing, so its data folder may be a copy"),
  OLD_COPY(Standing.OUTDATED, "Its data folder is an old copy, which lacks what it had synced"),
  SET_ASIDE_REMOVED(Standing.OUTDATED, "A *.damaged file that it still needed has been removed"),
  /** See {@link SealNote} and {@link EndedIdentities}. */
  SUPERSEDED(
      Standing.OUTDATED,
      "Its data folder is a copy or an original that is out of date, since the node has run on a later one. If that is left, put it back");

  /** What becomes of the folder's current logs. */
  final Standing standing;

  private final String words;

  FolderFinding(Standing standing, String words) {
    this.standing = standing;
    this.words = words;
  }

  /** Whether the node counts as one whose disk was emptied. */
  public boolean countsAsLost() {
    return standing.isBlank();
  }

  /** Whether the folder may be current after all, so that an operator can vouch for it. */
  public boolean isAdoptable() {
    return standing == Standing.UNPROVEN;
  }

  /** A sentence about the node, without its full stop. */
  public String words() {
    return words;
  }

  /** The one that trusts the folder less, or this one if they are alike in that. */
  FolderFinding orWorse(FolderFinding other) {
    return other.standing.compareTo(standing) > 0 ? other : this;
  }
}
