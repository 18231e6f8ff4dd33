package io.revmirror.examples.boot;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.metrics.MirrorMetrics;
import io.revmirror.protocol.security.TlsConfig;
import java.nio.file.Path;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;

/** Configures one mirror for the process, with its readiness check and its metrics. */
@SpringBootApplication(proxyBeanMethods = false)
public class DeviceService {
  public static void main(String[] arguments) {
    SpringApplication.run(DeviceService.class, arguments);
  }

  /** Returns at once, so that the service also starts while the store is down. Spring closes it. */
  @Bean
  Mirror mirror(
      @Value("${revmirror.endpoints}") String endpoints,
      @Value("${revmirror.tls-directory:}") String tlsDirectory) {
    return Mirror.builder()
        .endpoints(endpoints)
        .tls(tlsDirectory.isEmpty() ? null : TlsConfig.ofDirectory(Path.of(tlsDirectory)))
        .start();
  }

  @Bean
  HealthIndicator mirrorHealthIndicator(Mirror mirror) {
    return () -> {
      MirrorState state = mirror.getStatistics().state();
      return (state == MirrorState.READY ? Health.up() : Health.outOfService())
          .withDetail("state", state)
          .build();
    };
  }

  @Bean
  MirrorMetrics mirrorMetrics(Mirror mirror) {
    return new MirrorMetrics(mirror);
  }
}
