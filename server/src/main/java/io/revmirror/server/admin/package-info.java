/**
 * Operator requests: status, membership changes, leadership transfer, checkpoints and verification.
 */
package io.revmirror.server.admin;
