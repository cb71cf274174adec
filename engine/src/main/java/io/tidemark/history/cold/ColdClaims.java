package io.tidemark.history.cold;

import java.util.HexFormat;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * How a restore asks whether its cluster still runs somewhere. The two may share nothing but the
 * cold store. So the restore leaves a claim there, and a running cluster leaves a refusal beside
 * it. Both are empty objects. The calls block, and throw as those of the {@link ColdStore} do.
 *
 * <pre>
 * IDENTITY/restores/CLAIM
 * IDENTITY/restores/CLAIM.refused
 * </pre>
 */
public record ColdClaims(ColdStore store) {
  private static final String FOLDER = "restores/";
  private static final String REFUSED = ".refused";

  /** It may be repeated. */
  public void place(long claim) {
    store.create(nameOf(claim), new byte[0], 0);
  }

  public boolean wasPlaced(long claim) {
    return !store.list(nameOf(claim), 1).isEmpty();
  }

  public boolean isRefused(long claim) {
    return !store.list(refusalOf(claim), 1).isEmpty();
  }

  /** The refusal's name within the cluster's folder. */
  public static String refusalOf(long claim) {
    return nameOf(claim) + REFUSED;
  }

  /** Returns whether there was any to refuse. */
  public boolean refuseAllBut(LongPredicate isOwn) {
    List<String> names = store.list(FOLDER, Integer.MAX_VALUE);
    List<String> open =
        names.stream()
            .filter(name -> name.matches(FOLDER + "[0-9a-f]{16}"))
            .filter(name -> !names.contains(name + REFUSED))
            .filter(
                name ->
                    !isOwn.test(
                        HexFormat.fromHexDigitsToLong(name, FOLDER.length(), name.length())))
            .toList();
    open.forEach(name -> store.create(name + REFUSED, new byte[0], 0));
    return !open.isEmpty();
  }

  private static String nameOf(long claim) {
    return FOLDER + HexFormat.of().toHexDigits(claim);
  }
}
