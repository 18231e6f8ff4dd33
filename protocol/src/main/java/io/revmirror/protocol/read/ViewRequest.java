package io.revmirror.protocol.read;

import io.revmirror.protocol.Message;

/** A read on a server-side view. The first request with a {@code viewId} opens the view. */
public sealed interface ViewRequest extends Message
    permits CatalogRequest,
        CountRequest,
        GetRequest,
        MultiGetRequest,
        PrefixCatalogRequest,
        PreviousRowsRequest,
        ScanRequest {
  long viewId();
}
