/** Load generators, answer checkers and peers. */
package io.revmirror.bench;
