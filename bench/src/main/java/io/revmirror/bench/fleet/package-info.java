/** The main job: mirrors read and commit while a direct writer changes the same data. */
package io.revmirror.bench.fleet;
