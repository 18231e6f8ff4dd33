/** Gets the library's commit path compiled before the application's load needs it. */
package io.revmirror.client.internal.warmup;
