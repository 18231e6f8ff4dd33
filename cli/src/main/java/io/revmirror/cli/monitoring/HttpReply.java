package io.revmirror.cli.monitoring;

import io.netty.handler.codec.http.HttpResponseStatus;

/** The status and body of an HTTP response. */
record HttpReply(HttpResponseStatus status, String contentType, String body) {
  static HttpReply ofText(HttpResponseStatus status, String line) {
    return new HttpReply(status, "text/plain", line + "\n");
  }

  static HttpReply ofContent(String contentType, String body) {
    return new HttpReply(HttpResponseStatus.OK, contentType, body);
  }
}
