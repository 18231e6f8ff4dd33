/** Revmirror as the system under test, through its public client API with default settings. */
package io.revmirror.bench.driver.revmirror;
