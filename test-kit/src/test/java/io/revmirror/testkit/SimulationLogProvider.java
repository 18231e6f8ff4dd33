package io.revmirror.testkit;

import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.simple.SimpleLogger;
import org.slf4j.simple.SimpleServiceProvider;

/**
 * Sends what product code logs during a run to its {@link SimulationLog}. Other logging is
 * unchanged.
 */
public final class SimulationLogProvider extends SimpleServiceProvider {
  @Override
  public ILoggerFactory getLoggerFactory() {
    return RedirectingLogger::new;
  }

  private static final class RedirectingLogger extends SimpleLogger {
    private static final long serialVersionUID = 1L;

    RedirectingLogger(String name) {
      super(name);
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable exception) {
      SimulationLog log = SimulationLog.getCurrent();
      if (log == null) {
        super.handleNormalizedLoggingCall(level, marker, pattern, arguments, exception);
      } else {
        log.addMessage(MessageFormatter.basicArrayFormat(pattern, arguments), exception);
      }
    }
  }
}
