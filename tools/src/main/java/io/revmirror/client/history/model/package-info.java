/** The parameters and results of {@link io.revmirror.client.history}. */
package io.revmirror.client.history.model;
