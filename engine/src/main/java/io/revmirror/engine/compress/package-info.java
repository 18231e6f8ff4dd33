/**
 * Internal: compression of single values with learned symbol tables, after FSST (Boncz, Neumann and
 * Leis, 2020), with 12-bit codes. See journal/value-compression.md.
 *
 * <p>A {@link io.revmirror.engine.compress.ValueEncoder} assigns each key to a group, and codes its
 * value with the group's current table. The group samples its values, and replaces the table when
 * training finds a better one. A coded value names its table by an id of the {@link
 * io.revmirror.engine.compress.TableRegistry}, which keeps the table until the last such value is
 * freed.
 */
package io.revmirror.engine.compress;
