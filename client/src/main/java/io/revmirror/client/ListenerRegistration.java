package io.revmirror.client;

/** The registration of a {@link ChangeListener}. */
public interface ListenerRegistration extends AutoCloseable {
  /** Stops calls to the listener. A call in progress may still finish. */
  @Override
  void close();
}
