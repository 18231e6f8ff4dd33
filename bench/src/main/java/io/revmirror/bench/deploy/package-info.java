/** The rolling restart of a fleet of mirrors under load. */
package io.revmirror.bench.deploy;
