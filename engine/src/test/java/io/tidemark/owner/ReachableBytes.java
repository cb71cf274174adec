package io.tidemark.owner;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Weighs what an object keeps on the heap, without the collector, and so alike in every run. */
final class ReachableBytes {
  private ReachableBytes() {}

  /** Those of arrays of bytes and longs. */
  static long inArrays(Object root) {
    return sum(
        root,
        each ->
            each instanceof byte[]
                ? Array.getLength(each)
                : each instanceof long[] ? 8L * Array.getLength(each) : 0);
  }

  static long sum(Object root, ToLongFunction<Object> weight) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> left = new ArrayDeque<>();
    left.add(root);
    long sum = 0;
    while (!left.isEmpty()) {
      Object next = left.remove();
      if (seen.add(next)) {
        sum += weight.applyAsLong(next);
        partsOf(next).filter(Objects::nonNull).forEach(left::add);
      }
    }
    return sum;
  }

  private static Stream<?> partsOf(Object whole) {
    if (whole instanceof Object[] array) {
      return Arrays.stream(array);
    } else if (whole instanceof Collection<?> items) {
      return items.stream();
    } else if (whole instanceof Map<?, ?> map) {
      return Stream.concat(map.keySet().stream(), map.values().stream());
    } else if (whole instanceof Optional<?> optional) {
      return optional.stream();
    }
    return Stream.<Class<?>>iterate(
            whole.getClass(),
            type -> type.getName().startsWith("io.tidemark"),
            Class::getSuperclass)
        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive())
        .map(field -> valueOf(field, whole));
  }

  private static Object valueOf(Field field, Object whole) {
    try {
      field.setAccessible(true);
      return field.get(whole);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
