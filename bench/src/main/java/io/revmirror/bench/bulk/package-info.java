/** The {@code bulk} scenario: unpaced jobs and a slow mirror during the fleet load. */
package io.revmirror.bench.bulk;
