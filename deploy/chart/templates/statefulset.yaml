apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace }}
  labels:
    {{- include "revmirror.labels" . | nindent 4 }}
  annotations:
    revmirror.io/voter-count: {{ int .Values.voterCount | quote }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ int .Values.voterCount }}
  ordinals:
    start: 1
  # No pod becomes ready alone, and a cold start needs all of them.
  podManagementPolicy: Parallel
  minReadySeconds: {{ int .Values.minReadySeconds }}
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
            - name: REVMIRROR_JAVA_OPTIONS
              value: {{ quote .Values.javaOptions }}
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
          # /healthz also succeeds while the node loads its data or waits for the others.
          startupProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /healthz }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz }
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
