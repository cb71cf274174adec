package io.tidemark.cluster;

import io.tidemark.cluster.Schema.EndedView;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * The views that have ended, in that order, and found by id or by name. It is immutable. A cluster
 * may have hundreds of thousands, so a change shares all but a few nodes with the list before it.
 */
final class EndedViews extends AbstractList<EndedView> {
  private static final EndedViews NONE =
      new EndedViews(
          TreePVector.empty(), HashTreePMap.empty(), TreePMap.empty(String.CASE_INSENSITIVE_ORDER));

  private record Place(int inAll, int inName) {}

  private final PVector<EndedView> all;
  private final PMap<Long, Place> placeById;
  private final PMap<String, PVector<EndedView>> byName;

  private EndedViews(
      PVector<EndedView> all,
      PMap<Long, Place> placeById,
      PMap<String, PVector<EndedView>> byName) {
    this.all = all;
    this.placeById = placeById;
    this.byName = byName;
  }

  /** It takes no time for a list that this class has made. */
  static EndedViews of(List<EndedView> views) {
    if (views instanceof EndedViews indexed) {
      return indexed;
    }
    EndedViews ended = NONE;
    for (EndedView one : views) {
      ended = ended.with(one);
    }
    return ended;
  }

  /** That view takes the place of the one with its id, or else comes last. */
  EndedViews with(EndedView one) {
    String name = one.view().name();
    PVector<EndedView> named = named(name);
    Place place = placeById.get(one.view().id());
    return place == null
        ? new EndedViews(
            all.plus(one),
            placeById.plus(one.view().id(), new Place(all.size(), named.size())),
            byName.plus(name, named.plus(one)))
        : new EndedViews(
            all.with(place.inAll, one),
            placeById,
            byName.plus(name, named.with(place.inName, one)));
  }

  Optional<EndedView> withId(long id) {
    return Optional.ofNullable(placeById.get(id)).map(place -> all.get(place.inAll));
  }

  /** In any case, and oldest first. */
  PVector<EndedView> named(String name) {
    return byName.getOrDefault(name, TreePVector.empty());
  }

  @Override
  public EndedView get(int index) {
    return all.get(index);
  }

  @Override
  public int size() {
    return all.size();
  }

  @Override
  public Iterator<EndedView> iterator() {
    return all.iterator();
  }

  @Override
  public Spliterator<EndedView> spliterator() {
    return all.spliterator();
  }
}
