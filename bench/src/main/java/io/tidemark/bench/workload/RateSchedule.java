package io.tidemark.bench.workload;

import java.util.List;

/** Events per second: linear between points, and flat before the first and after the last. */
public record RateSchedule(List<Point> points) {
  public record Point(long time, double perSecond) {}

  public double at(long time) {
    Point before = points.get(0);
    for (Point after : points) {
      if (time < after.time) {
        return after.time == before.time
            ? after.perSecond
            : before.perSecond
                + (after.perSecond - before.perSecond)
                    * (time - before.time)
                    / (after.time - before.time);
      }
      before = after;
    }
    return before.perSecond;
  }

  public double highest() {
    return points.stream().mapToDouble(Point::perSecond).max().orElseThrow();
  }

  RateSchedule times(double factor) {
    return new RateSchedule(
        points.stream().map(p -> new Point(p.time, p.perSecond * factor)).toList());
  }
}
