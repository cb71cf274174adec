package io.tidemark.event;

import java.util.Objects;

/**
 * A field that {@code ALTER TABLE} has added, and its position among a cluster's added fields.
 * Neither ever changes.
 */
public record AddedField(int position, Field field) {
  public AddedField {
    Objects.checkIndex(position, AddedFields.MAX_FIELDS);
  }
}
