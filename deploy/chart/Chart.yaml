apiVersion: v2
name: revmirror
description: A Raft-replicated, revisioned key-value store that applications mirror in memory.
version: 0.7.0
appVersion: 0.7.0
# For the first ordinal of a StatefulSet and the pod index label.
kubeVersion: ">=1.28.0-0"
