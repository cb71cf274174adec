package io.tidemark.event;

/** The bits of an event's first byte. */
public final class EventFlags {
  public static final int SIGNAL = 1;
  public static final int DEVICE = 2;
  static final int STAMPED = 4;
  static final int NEW_STAMP = 8;
  static final int SENT = 16;
  static final int NEW_SENT = 32;

  /** The bits that say how the id is spelled: see {@link IdCodec}. */
  public static final int ID_FORM = 64 | 128;

  /** The bits without which a body can't be read. */
  public static final int OF_BODY = SIGNAL | DEVICE | ID_FORM;

  /** No event has this byte, since no id has its form. Added fields follow, and then the flags. */
  static final int FIELDS_MARK = ID_FORM;

  private EventFlags() {}
}
