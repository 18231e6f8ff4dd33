package io.revmirror.etcd;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.revmirror.etcd.api.HealthCheckRequest;
import io.revmirror.etcd.api.HealthCheckResponse;
import io.revmirror.etcd.api.HealthCheckResponse.ServingStatus;
import io.revmirror.etcd.api.HealthGrpc;

/**
 * The gRPC health service. As in etcd, only the empty service name is known, and it is serving
 * without a majority too, so that a liveness probe does not restart the remaining nodes.
 */
final class HealthService extends HealthGrpc.HealthImplBase {
  @Override
  public void check(HealthCheckRequest request, StreamObserver<HealthCheckResponse> observer) {
    if (request.getService().isEmpty()) {
      observer.onNext(createResponse(request));
      observer.onCompleted();
    } else {
      observer.onError(Status.NOT_FOUND.withDescription("unknown service").asRuntimeException());
    }
  }

  /** The status never changes, so the call has one response and stays open. */
  @Override
  public void watch(HealthCheckRequest request, StreamObserver<HealthCheckResponse> observer) {
    observer.onNext(createResponse(request));
  }

  private static HealthCheckResponse createResponse(HealthCheckRequest request) {
    return HealthCheckResponse.newBuilder()
        .setStatus(
            request.getService().isEmpty() ? ServingStatus.SERVING : ServingStatus.SERVICE_UNKNOWN)
        .build();
  }
}
