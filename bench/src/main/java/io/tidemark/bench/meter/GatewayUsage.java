package io.tidemark.bench.meter;

/**
 * What gateways used and did in the measured period. CPU and memory are 0 if not known.
 *
 * @param events those that nodes took from gateways
 * @param restamped those of them that a node stamped again
 * @param expiredWaits the times that a node went on without a gateway
 */
public record GatewayUsage(
    double cpuSeconds, double peakRssMb, double events, double restamped, double expiredWaits) {
  GatewayUsage plus(GatewayUsage other) {
    return new GatewayUsage(
        cpuSeconds + other.cpuSeconds,
        Math.max(peakRssMb, other.peakRssMb),
        events + other.events,
        restamped + other.restamped,
        expiredWaits + other.expiredWaits);
  }
}
