apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "revmirror.labels" . | nindent 4 }}
  annotations:
    revmirror.io/voter-count: {{ int .Values.voterCount | quote }}
spec:
  serviceName: {{ quote .Release.Name }}
  replicas: {{ int .Values.voterCount }}
  ordinals:
    start: 1
  # No pod becomes ready alone, and a cold start needs all of them.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "revmirror.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "revmirror.nodeLabels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "revmirror.podFields" . | nindent 6 }}
      # The preStop hook waits for about 120 s, and the node stops within 20 s.
      terminationGracePeriodSeconds: 180
      {{- with .Values.priorityClassName }}
      priorityClassName: {{ quote . }}
      {{- end }}
      {{- if .Values.requireSeparateHosts }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "revmirror.nodeLabels" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "revmirror.nodeLabels" . | nindent 14 }}
      containers:
        - name: revmirror
          {{- include "revmirror.containerFields" . | nindent 10 }}
            - name: MEMBERS
              value: {{ include "revmirror.members" . | quote }}
            - name: NODE_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
          args:
            {{- /* A variable would also apply to the commands that `kubectl exec` runs. */}}
            {{- range regexFindAll "\\S+" .Values.javaOptions -1 }}
            - {{ printf "-J%s" . | quote }}
            {{- end }}
            - server
            - --node-id=$(NODE_ID)
            - --members=$(MEMBERS)
            - {{ printf "--listen=%s:%d" .Values.listenHost (int .Values.port) | quote }}
            - --data-dir=/var/lib/revmirror/data
            - --marker-dir=/run/revmirror
            {{- with .Values.clusterId }}
            - --cluster-id={{ . }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: store, containerPort: {{ int .Values.port }} }
            - { name: etcd, containerPort: {{ add .Values.port 10 }} }
            - { name: https, containerPort: {{ add .Values.port 20 }} }
          {{- if gt (int .Values.voterCount) 1 }}
          # A rollback or a `rollout restart` deletes the last pod even while another one is down.
          # Without a leader there is no majority to keep, so the pod stops at once.
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    until revmirror safe-to-stop "$NODE_ID" --timeout=5; do
                      ((SECONDS < 120)) && [[ $(revmirror status --json) == *'"leader_id":'[1-9]* ]] || break
                    done
          {{- end }}
          # /healthz also succeeds while the node loads its data or waits for the others.
          startupProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 60
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
            terminationGracePeriodSeconds: 30
          # Disruption budgets, and parallel StatefulSets before Kubernetes 1.34, ignore the field minReadySeconds.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: "/readyz?min-ready-seconds={{ int .Values.minReadySeconds }}" }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/revmirror }
            - { name: marker, mountPath: /run/revmirror }
            - { name: tls, mountPath: /etc/revmirror/tls, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        # Survives a restart of the container, but neither of the pod nor of the machine.
        - name: marker
          emptyDir: { medium: Memory, sizeLimit: 1Mi }
        {{- $secret := .Values.tls.nodeSecret | default (printf "%s-node" .Release.Name) }}
        {{- include "revmirror.commonVolumes" (list . $secret) | nindent 8 }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ quote .Values.storage.size }}
