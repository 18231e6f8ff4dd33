{{- define "revmirror.labels" -}}
app.kubernetes.io/name: revmirror
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "revmirror.nodeLabels" -}}
{{ include "revmirror.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{/* ID=HOST:PORT of each voter. The pod RELEASE-N is node N. */}}
{{- define "revmirror.members" -}}
{{- $members := list }}
{{- range $id := untilStep 1 (int (add1 .Values.voterCount)) 1 }}
{{- $host := printf "%s-%d.%s.%s.svc.%s" $.Release.Name $id $.Release.Name $.Release.Namespace $.Values.clusterDomain }}
{{- $members = append $members (printf "%d=%s:%d" $id $host (int $.Values.port)) }}
{{- end }}
{{- join "," $members }}
{{- end }}

{{- define "revmirror.endpoints" -}}
{{ regexReplaceAll "[0-9]+=" (include "revmirror.members" .) "" }}
{{- end }}

{{/* The fields that the pods of nodes and of jobs share. */}}
{{- define "revmirror.podFields" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext: {{ toJson .Values.podSecurityContext }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
{{- range . }}
  - name: {{ quote . }}
{{- end }}
{{- end }}
{{- end }}

{{/* The fields that all containers share. It ends within the list `env`. */}}
{{- define "revmirror.containerFields" -}}
image: "{{ required "set image.repository to an image built from deploy/Dockerfile" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
command: [revmirror]
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
env:
  - name: REVMIRROR_ENDPOINTS
    value: {{ include "revmirror.endpoints" . | quote }}
  - name: REVMIRROR_TLS_DIR
    value: /etc/revmirror/tls
{{- end }}

{{/* Takes the root context and the name of a secret. */}}
{{- define "revmirror.commonVolumes" -}}
{{- $keys := (first .).Values.tls.keys -}}
- name: tls
  secret:
    secretName: {{ last . | quote }}
    defaultMode: 288 # 0440
    items:
      - { key: {{ quote $keys.ca }}, path: ca.pem }
      - { key: {{ quote $keys.cert }}, path: cert.pem }
      - { key: {{ quote $keys.key }}, path: key.pem }
- name: tmp
  emptyDir: {}
{{- end }}

{{/* The pod of a job. Takes the root context and the arguments of `revmirror`. */}}
{{- define "revmirror.jobPod" -}}
{{- $root := first . -}}
metadata:
  labels:
    {{- include "revmirror.labels" $root | nindent 4 }}
    app.kubernetes.io/component: job
spec:
  restartPolicy: Never
  {{- include "revmirror.podFields" $root | nindent 2 }}
  containers:
    - name: revmirror
      {{- include "revmirror.containerFields" $root | nindent 6 }}
      args: {{ toJson (rest .) }}
      resources:
        requests: { cpu: 100m, memory: 512Mi }
        limits: { memory: 512Mi }
      volumeMounts:
        - { name: tls, mountPath: /etc/revmirror/tls, readOnly: true }
        - { name: tmp, mountPath: /tmp }
  volumes:
    {{- $secret := $root.Values.tls.adminSecret | default (printf "%s-admin" $root.Release.Name) }}
    {{- include "revmirror.commonVolumes" (list $root $secret) | nindent 4 }}
{{- end }}
