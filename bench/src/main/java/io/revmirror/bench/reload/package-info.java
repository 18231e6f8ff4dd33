/** The main job while further mirrors start or reload. */
package io.revmirror.bench.reload;
