package io.revmirror.examples.boot;

import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Table;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;

/** Reads devices from the mirror and writes them through it. */
@RestController
class DeviceController {
  record Device(String owner, int year) {}

  private static final Table<Device> DEVICES = Table.ofJson("devices/", Device.class);

  private final Mirror mirror;

  DeviceController(Mirror mirror) {
    this.mirror = mirror;
  }

  @GetMapping("/devices/{id}")
  ResponseEntity<Device> getDevice(
      @PathVariable String id,
      @RequestHeader(name = "Min-Revision", defaultValue = "0") long minRevision) {
    return ResponseEntity.of(
        mirror.readAtLeast(minRevision, view -> view.get(DEVICES, id)).value());
  }

  /** Returns the revision, which a caller sends as {@code Min-Revision} to any other instance. */
  @PutMapping("/devices/{id}")
  long putDevice(@PathVariable String id, @RequestBody Device device) {
    return mirror.put(DEVICES, id, device).revision();
  }

  @ExceptionHandler
  ProblemDetail describeFailure(RevmirrorException failure) {
    HttpStatus status = HttpStatus.UNPROCESSABLE_CONTENT;
    if (failure.isRetryable()) {
      status = HttpStatus.SERVICE_UNAVAILABLE;
    } else if (failure instanceof OutcomeUnknownException) {
      status = HttpStatus.GATEWAY_TIMEOUT;
    }
    return ProblemDetail.forStatusAndDetail(status, failure.getLocalizedMessage());
  }
}
