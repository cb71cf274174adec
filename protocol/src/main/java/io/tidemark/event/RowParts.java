package io.tidemark.event;

/**
 * One event's members, with its names left where a parser found them. It is filled anew for each
 * event, so that {@link EventWriter#add(RowParts)} needs no objects.
 */
public final class RowParts {
  /** Some bytes of UTF-8 within an array. */
  public static final class Text {
    public byte[] bytes = {};
    public int offset;
    public int length;

    public void set(byte[] array, int start, int count) {
      bytes = array;
      offset = start;
      length = count;
    }

    public void set(byte[] whole) {
      set(whole, 0, whole.length);
    }
  }

  public final Text id = new Text();
  public final Text key = new Text();
  public final Text device = new Text();

  /** As {@link AddedFields} has them. */
  public final Text fields = new Text();

  public boolean isSignal;
  public boolean hasDevice;
  public boolean hasSent;
  public boolean hasStamp;
  public long amount;
  public long sent;
  public long earliest;
  public long latest;
}
