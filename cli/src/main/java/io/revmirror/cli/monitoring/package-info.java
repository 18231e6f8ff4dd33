/** The read-only HTTP port of a node: health, readiness, Prometheus metrics and the status page. */
package io.revmirror.cli.monitoring;
