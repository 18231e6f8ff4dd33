package io.revmirror.client.internal;

import java.util.concurrent.Executor;

/** An executor in which no task waits for one that blocks. */
public interface UnboundedExecutor extends Executor {}
