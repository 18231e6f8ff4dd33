package io.revmirror.bench.worker;

import io.revmirror.bench.driver.TargetSystem;
import io.revmirror.bench.driver.etcd.EtcdSystem;
import io.revmirror.bench.driver.revmirror.RevmirrorSystem;

/** The systems that the benchmarks can drive. */
public enum TargetName {
  REVMIRROR,
  ETCD;

  public TargetSystem createSystem() {
    return switch (this) {
      case REVMIRROR -> new RevmirrorSystem();
      case ETCD -> new EtcdSystem();
    };
  }
}
