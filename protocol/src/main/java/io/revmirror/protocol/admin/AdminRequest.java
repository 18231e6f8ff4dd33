package io.revmirror.protocol.admin;

import io.revmirror.protocol.Message;

/**
 * An operator's request. Each is idempotent. One that changes the cluster names the target state,
 * and fails with {@code NOT_READY} until that state has been reached, so the caller repeats it.
 */
public sealed interface AdminRequest extends Message
    permits AddMemberRequest,
        ChangedKeysRequest,
        CheckpointRequest,
        InitRequest,
        LogHistoryRequest,
        RecoverRequest,
        RecoveryStatusRequest,
        RemoveMemberRequest,
        RevocationRequest,
        SafeToStopRequest,
        StatusRequest,
        TransferLeadershipRequest,
        VerifyRequest {}
