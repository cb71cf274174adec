package io.tidemark.cluster;

import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;

/**
 * A view's statement, and what it was compiled to. Only the module {@code views} reads that, and it
 * needs no SQL parser for it.
 */
public final class CompiledView {
  private final String name;
  private final String sql;
  private final byte[] plan;

  public CompiledView(String name, String sql, byte[] plan) {
    this.name = name;
    this.sql = sql;
    this.plan = plan.clone();
  }

  static CompiledView read(WireReader in) {
    return new CompiledView(in.string(), in.string(), in.bytes());
  }

  WireWriter writeTo(WireWriter out) {
    return out.string(name).string(sql).bytes(plan);
  }

  /** About what it takes when saved. */
  int sizeBytes() {
    return name.length() + WireWriter.utf8(sql).length + plan.length;
  }

  public String name() {
    return name;
  }

  public String sql() {
    return sql;
  }

  public WireReader plan() {
    return new WireReader(plan);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CompiledView view
        && name.equals(view.name)
        && sql.equals(view.sql)
        && Arrays.equals(plan, view.plan);
  }

  @Override
  public int hashCode() {
    return Objects.hash(name, sql, Arrays.hashCode(plan));
  }

  @Override
  public String toString() {
    return name;
  }
}
